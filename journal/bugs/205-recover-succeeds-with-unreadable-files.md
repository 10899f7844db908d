# `admin recover` succeeded while files stayed unreadable

**Found by:** model testers of administration and of recorded histories. Each half was seen once.

**Symptom:** `admin recover` exited with 0 while `status` counted 12 files with a revoked signer as unreadable.

**Cause:** A recovery skips such files, since only a revocation by key may trust their placements, and it reported only the files that it had tried.

**Fix:** It fails if the scan has counted any, and names the command that restores them.

**Cost:** None.

**Test:** `unopenable_file_needs_its_servers_until_a_second_revocation_restores_it` in `crates/cli/tests/admin.rs`.

**The other half,** a listing that does not tell the outcome of an interrupted `rm -r`, has not been reproduced. It probably has the cause of bug 195.
