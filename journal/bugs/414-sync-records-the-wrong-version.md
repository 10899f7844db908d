# 414. A resumed `sync` later refused its own files

**Found by** a model tester of the fix of bug 385, which had widened it.

**Symptom.** After one `SIGKILL` of a `sync` of 500 files and a second run, each later run refused 127 to 250 of them as changed by someone else.

**Cause.** `sync` stores the number of the version that it expects to create. Its conditional commit had begun to follow the empty version with which it aborts a dead writer's lock, so that number was one too low.
The writer's other empty versions had the same effect, by reading.

**Fix.** `sync` requires a direct successor. It then gets a conflict, and repeats the file with a new number, as it did before.

**Cost.** That repetition.

**Test.** `a_commit_to_an_entry_that_requires_a_direct_successor_follows_no_empty_version`.
