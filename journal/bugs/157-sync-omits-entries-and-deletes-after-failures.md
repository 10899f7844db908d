# `sync` omits entries silently, and deletes after a failed copy

Found by a model tester (field reports).

**Symptom.** From a share with the wrong character set, `sync` and `cp -r` copied 1 of 3 files and exited with 0, and `--delete` removed the earlier copies. After a rename in the source, `--delete` removed the old name although the new one had failed.

**Cause.** The listing took `ENOENT` for a concurrent removal. Each directory deleted its extra entries as soon as its own children were visited.

**Fix.** A name without a status is a failed entry, unless a second listing lacks it. All removals, also where a file and a directory swap a name, follow the walk, and need a walk without a failure.

**Options.** A conflict counts as a failure, because the refused name may be the new name of a moved file. A FIFO does not, or one socket would stop all deletions for good. `--force` does not override the rule: it is in many scripts for another reason.

**Cost.** The destination needs room for the old and the new name. An entry that always fails stops all deletions until it is fixed. The extra entries stay in memory until the end.

**Tests.** `listed_name_without_a_status_fails_and_keeps_its_copy`, `old_names_stay_until_the_new_ones_are_copied`.
