# `admin recover` succeeded while files stayed unreadable

**Found by:** model testers of administration and of recorded histories. Each half was seen once.

**Symptom:** `admin recover` exited with 0 while `status` counted 12 files with a revoked signer as unreadable.

**Cause:** A recovery skips such files, since only a revocation by key may trust their placements, and it reported only the files that it had tried.

**Fix:** It fails if the scan has counted any, and names the command that restores them.

**Cost:** None.

**Test:** `unopenable_file_needs_its_servers_until_a_second_revocation_restores_it` in `crates/cli/tests/admin.rs`.

**The other half,** a listing that does not tell the outcome of an interrupted `rm -r`, had the cause of [bug 195](195-unknown-outcome-cannot-be-learned.md): a read decides no unfinished write, and `rm -r` gave nothing to resolve.
It now prints the argument of `truckee resolve`. `reported_outcome_of_an_interrupted_tree_removal_outlasts_a_later_write` starts an outage at each millisecond of a removal, on six racks and on ten.
The resolution, or the kind of an error that has none, agrees with every listing before and after later writes. A listing alone still decides nothing.
