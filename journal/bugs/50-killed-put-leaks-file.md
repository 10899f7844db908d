# A killed `put` leaked its file if it could not record the capability

**Found by.** The model tester `admitted`.

**Symptom.** With an unwritable configuration directory, a kill between the commit and the output left a file whose
capability nobody had.

**Cause.** The failure to record the capability was ignored.

**Fix.** In that case the command prints the capability before the commit.

**What failed.** Refusing to create files would break users with a read-only home directory.

**Cost.** Such a command can print a capability and then fail.

**Test.** `put_that_cannot_record_its_capability_prints_it_before_the_commit` in `crates/cli/tests/reclamation.rs`.
