# An append that raced a local rename or removal got `ESTALE`

**Found by.** A model tester suspected it, and a simulated test confirmed it.

**Symptom.** A file had been renamed to a backup name. Its first append after that failed if the same mount was renaming, replacing or removing it just then.

**Cause.** The commit's lookup saw the changed directory before the call had updated the node, and took that for another client's save.

**Fix.** A lookup that does not find the file waits for this mount's running changes of that entry, and then checks the node again.

**Cost.** That wait.

**Test.** `stale_saves::append_that_races_a_local_rename_or_unlink_succeeds` in `crates/mount/tests/simulated`.
