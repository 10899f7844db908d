# A lock holder's mapping got `SIGBUS` beside another descriptor

**Found by.** A model tester that tried the fix of [134](134-local-call-mixes-copy.md). No release had it.

**Symptom.** After another machine's save, a program that maps only under a lock crashed if any other local process had the file open.

**Cause.** Every readable descriptor counted as a possible copy, and revoked the pages of all.

**Fix.** Only a descriptor that has itself read a page revokes them, and not if its process has used the same lock file. Any other gets `ESTALE` from `close`, as before.

**Options.** Two processes that map one file without locking it still both crash if it is rewritten and one then locks any file. A mapping sends the same requests as a paused copy, so moving the pages would mix that copy, and keeping them would give the locker old bytes.
Only `/proc/PID/maps` could tell the two apart, and reading it waits for a process that may be waiting for the mount. On ext4 a rewrite also crashes or mixes such mappings. It is an expected failure.
A closed descriptor does not tell them apart either: `cat < f` has one, and Python's `mmap` keeps a duplicate open. So one of three outcomes is forced: a mixed copy, old bytes under a lock, or this error. Only the error is no wrong answer.

**Cost.** A copy that has found all its pages cached can be mixed again, and only its `close` reports that.

**Test.** `lock_gives_new_pages_beside_an_idle_descriptor_or_another_user_of_the_lock`.
