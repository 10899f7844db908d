# An aborted tree removal overwrites the marks of a committed one

**Found by:** a model tester of the fixes of trees, in the fix of [bug 155](155-bulk-commands-displace-files-in-use.md). **Open;** no fix has been built yet.

**Symptom:** A `sync --delete` is paused in its transaction, and a second run removes the same tree. The first resumes and exits with 3. After `trash restore`, which exits with 0, 16 of 20 sampled files refuse every write.

**Cause:** `write_file_intent` puts the aborted transaction's ID on a file that is already replaced, and the abort leaves it replaced under that ID. `clear_mark` clears only the committed transaction's ID, and ignores `Rejected`.

**Next to try:** A tree step marks no file whose resolved state is replaced. A restore makes every file that the tree owns live, whichever ID its mark has.

**Expected failure:** `file_is_writable_after_overlapping_tree_removals_and_a_restore` in `crates/directory/tests/simulated/open_bugs.rs`.
