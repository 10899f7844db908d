# 276. Python committed zeros after a write-back error in `$TMPDIR`

**Found by** a model tester of the connectors, as a variant of [bug 140](140-spill-error-commits-zeros.md).

**Symptom.** XFS on a thin pool was briefly full during `with path.open("wb")`. No call failed, and all 200 MiB on the grid were zeros.

**Cause.** A file object read its temporary file back unverified. The fix of bug 140 covered only the mount's.

**Fix.** Both use `SpillFile`, which keeps a checksum of each block in memory. Python's blocks have 16 KiB, since its writes are not buffered first.

**Options.** An `fdatasync` before each commit reports a failed write-back, but makes each small save wait for the local disk, and misses silent corruption.
Buffering small writes in memory would be faster, but would report a full disk at a later write.

**Cost.** A write hashes its blocks, twice if it covers only a part. The checksums take about 0.4% of the buffered size in memory.

**Test.** `test_corrupted_temporary_file_is_neither_read_nor_committed`.
