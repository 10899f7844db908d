# 405. The exit committed the half-written file of an unfinished `with` block

**Found by** a model reviewer and a model tester of the fixes, as a regression from the fix of [bug 397](397-unclosed-file-is-lost-at-exit.md). Number 408 is a duplicate.

**Symptom.** The main thread opened a file, a daemon thread was inside `with file:`, and the main thread returned. The half that was written committed, and the exit code was 0. So it did for a worker thread after Ctrl-C, for a suspended generator or asyncio task, and for a program's own writer whose `__del__` adds a trailer.

**Cause.** The exit looked for references from running frames only at the raw stream. A block refers to a wrapper, through its bound `__exit__`. The references of a generator are visible to the collector, and so did not count.

**Fix.** The exit checks the stream, each wrapper and their bound methods. If a running frame, an extension, a generator or a coroutine refers to one, it commits nothing and prints an error. So it does while a bound `__exit__` exists, as in an `ExitStack`, or an owner whose `__del__` has not run.
It first undoes `gc.freeze`, whose objects looked like such users.

**What remains.** The exit code stays 0 after that error. A finalizer could change it only with `os._exit`, which would skip the flush of every other unclosed file.
A thread that writes to an unclosed global file, without a block or a local variable, leaves no reference. That file commits, as a local one keeps its bytes.

**Cost.** An unclosed file in a local variable of an unfinished generator is discarded with that error, even outside a block. So is one in an unclosed `ExitStack`, or in an attribute of an object with `__del__`, if that survives the exit's garbage collection. The exit searches the heap several times as often for each unclosed file.

**Tests.** `test_exit_discards_the_save_of_an_unfinished_block`, `test_exit_discards_a_file_whose_owner_is_unfinished` and `test_unclosed_file_commits_after_a_freeze_of_the_collector`, on Python 3.10, 3.11 and 3.13. Expected failure: `test_exit_fails_if_it_discards_an_unclosed_file`.
