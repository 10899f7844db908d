# Asynchronous calls of over 1 MiB were reordered

**Found by.** A model tester.

**Symptom.** With no fault, an `io_submit` append of 4 MiB was stored with its parts in the order 3, 1, 2, 4. One such read returned the values 7, 6, 7 of two versions.

**Cause.** fuser requests `FUSE_ASYNC_DIO` by default. Linux then queues all requests of a call at once, and four threads read them. The mount assumed that each request follows the reply to the previous one.

**Fix.** The mount removes that capability.

**What failed.** [Ordering the requests in the mount](../mount-asynchronous-calls.md).

**Cost.** One thread's asynchronous calls no longer overlap. The same page has the figures.

**Test.** The two `asynchronous_calls::large_` tests in `crates/cli/tests/mount`, which failed as above.
