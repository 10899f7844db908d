# A failed local write-back was committed as zeros

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** The local disk failed the write-back of a spill file. `fsync` and `close` succeeded, and 192 of 200 MiB on the grid were zeros.

**Cause.** A buffered `write` that succeeds proves nothing. After a failed write-back XFS and btrfs return zeros, and nothing checked what the mount read back.

**Fix.** `SpillFile` keeps a BLAKE3 checksum of each 64 KiB block in memory, and is the only reader of the file. So reads, uploads, commits and the recovery directory all verify. A partial write verifies its block first, so that a new checksum never covers wrong bytes. After a mismatch the call fails with `EIO`, and the file keeps its old contents.

**Options.** An `fdatasync` of each spill would report the error sooner, but would hold every large save to the disk's speed, and miss corruption without an error. A checksum for each write fails once a later write overlaps it. An append-only file would grow without bound, and could not become the recovery directory's `data` (bug 148). A write that fails midway would leave a block with no valid checksum, so that block stays in memory.

**Cost.** Each spilled byte is hashed at least twice, and a small read of spilled data reads 64 KiB. About 1 MiB of memory for each GiB. The new contents are still lost if the disk has lost them.

**Test.** `corrupted_spill_file_is_neither_read_nor_committed_nor_recovered`, and those of `write/spill_file.rs`.
