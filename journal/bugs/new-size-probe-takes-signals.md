# A size probe could take the mount's `SIGTERM`

**Found by.** A model's review. No run has shown a lost signal.

**Symptom.** The mount would ignore a signal that Linux delivers to a probe's thread.

**Cause.** A signal handler reports through a descriptor, and that thread has closed all of its own.

**Fix.** The thread blocks all signals first.

**What failed.** Nothing.

**Cost.** None.

**Test.** `thread_without_descriptors_blocks_signals` in `crates/mount/src/fuse/size_probe.rs`.
