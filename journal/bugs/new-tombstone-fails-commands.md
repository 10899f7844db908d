# One tombstone failed `ls -l` and the trash commands of its tree

**Found by.** A model tester.

**Symptom.** After `admin tombstone` of a named file or directory, `ls -l` of its parent, `trash list` and `trash purge`
exited with 1.

**Cause.** A tombstone is reported by the search for the file's servers, and a writer's deletion by the first read. The
commands tolerated only the second.

**Fix.** They tolerate both, and so does the closing of a removed tree.

**What failed.** A handle for a tombstoned file cannot be built, because it has no placement.

**Cost.** None.

**Test.** `tombstone_fails_no_command_on_its_parent` in `crates/cli/tests/command_results.rs`.
