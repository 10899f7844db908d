# Open: `admin remove` misses a file with `-f 0` or `-f 1` on stopped servers

**Found by.** A model developer.

**Symptom.** If all remaining shares of such a file are on three or four stopped servers, `remove` and `mark-lost` revoke those
servers without `--force`, and the file is lost. A listed file with an equally low f prevents that. Commit 3e0ac0a refused, so
this is a regression from the fix of [bug 15](15-remove-with-three-dead-servers.md).

**Cause.** `can_hold_file` in the manager's `scan.rs` takes f + 3 as the smallest write quorum, with the lowest f of the default
encoding and the listed files. A file that only stopped servers hold is not listed, so its f is unknown.

**Fix.** None yet. The grid needs a record of the lowest f in use that does not depend on a file's own servers.

**What failed.** Nothing was tried yet. Assuming f = 0 would restore bug 15.

**Cost.** None.

**Test.** The expected failures `administration::unlisted_file_with_f_0_blocks_the_removal_of_its_servers` and
`administration::unlisted_degraded_file_with_f_1_blocks_the_removal_of_its_servers` in the scenarios of `truckee-manager`. They
check the scan result from which the commands decide.
