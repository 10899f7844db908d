# 228: A dead writer made an archive in a snapshot unreadable for read capabilities

**Found by** a model tester of the core, in the fix of [bug 112](112-snapshot-changes-after-a-read.md).

**Symptom.** A writer of a 6-of-12 file had died with four servers updated. With all servers up, each read of that file in a later snapshot failed, until a client with the write capability read or wrote it.

**Cause.** Over f holders made the reader wait for a recovery, and fewer than k could not supply the blocks.

**Fix.** The reader [fences](121-liar-changes-a-snapshot.md) a proposal with fewer than k holders. Raising the limit alone would have let two liars complete four holders to k.

**Cost.** That of bug 121.

**Test.** `archive_with_an_unfinished_write_is_readable_with_a_read_capability`.
