# 340. A stalled `$TMPDIR` blocked every thread of a Python client

**Found by** a model tester of the connectors.

**Symptom.** While one thread's write waited 17 s for `$TMPDIR`, another thread's read waited too, and the client's locks expired.

**Cause.** A calling thread runs the process's only event loop, and a file object used its temporary file from there.

**Fix.** A writable file object's `open`, reads, writes and commits run beside the event loop, which another thread drives.

**Options.** `spawn_blocking` for each access would copy every buffer, and a signal could no longer end the call without leaving the write running.

**Cost.** Those calls take two more wake-ups for each round trip, and up to 2 ms directly after another call. `File` and read-only objects are unchanged.

**Test.** `test_stalled_temporary_disk_blocks_no_other_thread`.
