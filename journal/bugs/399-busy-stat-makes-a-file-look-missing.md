# 399. Under a lock, a file that another machine was rewriting looked missing

**Found by** a model tester of the fix of [bug 132](132-unlock-and-rename-precede-commit.md), which had caused it. No release has it.

**Symptom.** A renderer overwrote a frame, and committed to a SQLite database in that directory. On another machine, under an unrelated `flock`, `[ -s "$f" ] || rm -f "$f"` removed the frame, and `shutil.make_archive` omitted it. All exited with 0.

**Cause.** The holder's `stat` failed with `EBUSY`, which `test` and `os.path.exists` take for a missing file. Any lock in the directory matched the mark.

**Fix.** A `stat` still waits, but then shows the committed version. An `open` for reading has a check of its own, since it had relied on the kernel's request for the attributes. The mark has the lock's name.

**Cost.** This fix caused [bug 412](412-archive-under-a-lock-cuts-a-file.md). A holder that only calls `stat` can see the old size and time of a rewrite that stays open for over 5 s, as any process without the lock does.

**Tests.** `rewrite_that_stays_open_fails_the_open_of_a_holder_but_not_its_stat` and `holder_of_another_lock_in_the_directory_does_not_wait`.
