# A restored tree stayed closed

**Found by:** a model tester of the directories.

**Symptom:** Another client's `ls` ran during `trash restore`, which was then interrupted. A reader got `ENOENT` for existing files, and aliases of the subdirectories said that they were removed.

**Cause:** A restore opens the subdirectories first and the top last. A collector that met the removed top in between closed them again. Only the restore's last pass, or a writer that came through the parent, repaired that.

**Fix:** A closure record now has a tag, and its collector passes down whichever state the top has. The restore adds one just before its commit. A reader that meets a closed directory checks its owning
ancestors, as a writer does, and treats it as open below an active one. That walk is a loop of at most 4,096 steps; as a recursion it overflowed a mount's stack (bug 145).

The first version of this fix left the tester's aliases closed: one `ls` has 3 s, too little for 600 directories on a loaded machine. So `trash restore -r` reopens each directory that it visits,
and `trash purge` runs the schedule to its end.

**Rejected:** Passing the state down for every record. Each purge of a directory's trash would walk all below it.

**What remains:** An alias of a subdirectory has no ancestors to check, so it is closed until the restore ends or the record is due, 30 s later.

**Cost:** One more write for each restore of a tree, and one walk of that tree 30 s later. A reader in a removed directory looks up each removed ancestor.

**Test:** `subtree_states::restored_tree_is_open_although_a_collector_has_closed_it_meanwhile` in `crates/directory/tests/simulated`.
