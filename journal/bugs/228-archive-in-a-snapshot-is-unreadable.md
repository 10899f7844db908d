# 228: A dead writer makes an archive in a snapshot unreadable for read capabilities (open)

**Found by** a model tester of the core, in the fix of [bug 112](112-snapshot-changes-after-a-read.md).

**Symptom.** A writer of a 6-of-12 file has died with four servers updated. With all servers up, each read of that file in a later snapshot fails, until a client with the write capability reads or writes it.

**Cause.** Over f holders make the reader wait for a recovery, and fewer than k cannot supply the blocks.

**Not tried.** The limit could be k - 1 holders for a body with blocks. A body without blocks, and a holder of hashes alone, need the model first.

**Test.** `archive_with_an_unfinished_write_is_readable_with_a_read_capability`, an expected failure.
