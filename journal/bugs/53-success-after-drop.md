# Calls acknowledged data that had been dropped

**Found by.** The model testers `history` and `mount`.

**Symptom.** After a background commit had failed with `ENOSPC`, or mapped pages were refused, an unlock, an `fsync` through
another descriptor, a rename and the mount's exit all reported success.

**Cause.** Each of them took an empty queue for a committed one. Only the descriptors that had written remembered the failure.

**Fix.** A session counts its drops, and each descriptor and write lock remembers how many it has reported, as Linux does for
write-back errors. A table of the mount keeps the drops that no call has reported, for a later `sync FILE`, a rename and the exit
code. A rename reports `EIO` instead of `ESTALE` from that table, because Linux would silently repeat it.

**What failed.** Failing every flush while any descriptor has failed was rejected: one forgotten descriptor would fail all other
programs.

**Cost.** A descriptor that has not written can now get another's error from `fsync`, once.

**Test.** `drops.rs` in `crates/mount/tests/simulated`.
