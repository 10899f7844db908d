# A sparse copy got `ESTALE` from its own `fstat`

**Found by** `reads_of_large_files_have_one_fresh_version`, without a fault, in seeds 26, 220 and 244. No read was wrong.

**Wrong guess.** It looked like a regression of [the fixes for copies](new-sparse-copy-has-zeros.md), and specific to asynchronous calls. It needs neither.

**Cause.** An `fstat` names no descriptor, so one that shows a newer version sets a barrier for each pass without data that its process may have. The same `fstat`
starts a sparse copy's pass, with the epoch from before its own barrier. If another process had an older pass, and a save followed before the first seek, that barrier refused the seek.

**Fix.** The barrier records the version that it has shown, and applies only to passes in older ones.

**Rejected.** Giving the new pass a later epoch would hide a lock or a write during the `fstat`. Giving the barrier an earlier one would hide it from a pass that has made a seek meanwhile.

**Test.** `status_calls::sparse_copy_starts_in_the_version_of_its_fstat_beside_an_older_pass` in `crates/mount/tests/simulated`.
