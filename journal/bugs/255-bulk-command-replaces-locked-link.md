# `sync` and a restore replaced a locked link

Found by a model tester (backup).

**Symptom.** A program had locked a file through a link. The commands replaced that name, the program's writes went to the other name's file, and a second machine got the lock.

**Cause.** The checks skipped links, since removing a link loses no data.

**Fix.** They list the leases of a link's regular file too, also as a main file and beside a removal.

**Cost.** One request for each such link. A link whose file is unavailable cannot be replaced. The file has another name and so gets no mark: a lock in the few round trips after the check still succeeds.

**Test.** `sync_neither_replaces_a_locked_link_nor_deletes_beside_it`.
`link_removal_fails_or_the_racing_lock_is_refused` is an expected failure.
