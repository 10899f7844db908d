# Two equal backup renames both succeeded

**Found by.** The file system simulation, seed 7101782.

**Symptom.** Two mounts read `f`, and renamed it to the same backup name at once. The first then saved a new `f`. The second rename moved that save over the
backup and succeeded, so its stale save got no conflict.

**Cause.** A rename looks up both names concurrently. The lookups saw one entry before and after the other rename. That counted as the replacement of a link
to the same file, which is no save and checks no base.

**Fix.** If both names have one file, the rename looks up its source again, and starts over if that has changed.

**What failed.** Nothing.

**Cost.** One more lookup for a rename onto a link to the same file.

**Test.** `overtaken_lookups::backup_rename_that_an_equal_remote_one_overtakes_keeps_the_remote_save` in `crates/mount/tests/simulated`. The seed no longer reaches the race.
