# 412. Under a lock, `tarfile` archived new contents at the old size

**Found by** a model tester of the fix of [bug 399](399-busy-stat-makes-a-file-look-missing.md), which had caused it. No release has it.

**Symptom.** One machine rewrote a file under a lock, unlocked, and closed it 5 to 15 s later. The next holder's `shutil.make_archive` exited with 0, and had the first 5,000 of the 9,000 new bytes.

**Cause.** The holder's `stat` timed out and showed the old size. Its `open` then waited again, until the commit.

**Fix.** The mount records that timeout for the lock and the file. The next `open` for reading, or read, under that lock fails with `EBUSY` at once, and removes the record.

**Options.** Clearing the record at a later `stat` that finds no mark would clear it always, because Linux asks for the attributes before each `open`. Keeping it until the unlock would deny the file for good to a long-lived holder.

**What remains.** A program that never opens the file, such as `find -empty`, acts on the old attributes, as it does without a lock. Another process under the same lock can use up the record. That is part of bug 132.

**Cost.** That one `open` fails even if the rewrite has long been committed.

**Test.** `holder_that_has_seen_the_old_size_fails_one_open_of_the_new_contents`.
