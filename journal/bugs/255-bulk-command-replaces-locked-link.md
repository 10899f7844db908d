# `sync` and a restore replaced a locked link

Found by a model tester (backup).

**Symptom.** A program had locked a file through a link. The commands replaced that name, the program's writes went to the other name's file, and a second machine got the lock.

**Cause.** The checks skipped links, since removing a link loses no data.

**Fix.** They list the leases of a link's regular file too, also as a main file and beside a removal.

**Cost.** One request for each such link. A link whose file is unavailable cannot be replaced. The file has another name and so gets no mark: a lock in the few round trips after the check still succeeds.

**Test.** `sync_neither_replaces_a_locked_link_nor_deletes_beside_it`.
`link_removal_fails_or_the_racing_lock_is_refused` is an expected failure.

**Why it stays open.** A second check after the link's intent only shortens the window, because a lookup still finds the name while the removal is undecided. The exclusive lease over the removal would close it for writable links.
But that stops the writers of a file outside the command's tree, for 12 s after a kill, and commits a version to it while a server is down. And a program that has opened the link could still lock it just afterwards,
since a lock names a file and not a path. Neither was built.
