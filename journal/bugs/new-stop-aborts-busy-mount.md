# `SIGTERM` aborted a busy mount

**Found by.** A model tester.

**Symptom.** About one in twenty stops of a mount with busy open files ended with a panic and `SIGABRT`. No loss of data was seen.

**Cause.** After a lazy unmount, open files still send requests. The threads that read them poll each once, and did so after the runtime's shutdown. A timer then panics.

**Fix.** The end of a mount waits for the polls in progress. Later requests are only spawned, and a runtime that has shut down drops them.

**What failed.** Nothing.

**Cost.** One shared lock for each request.

**Test.** `request_after_the_shutdown_is_dropped_without_a_panic` in `crates/mount/src/fuse/request_runner.rs`.
