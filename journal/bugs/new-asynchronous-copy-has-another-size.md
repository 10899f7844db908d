# An asynchronous copy ended at another version's size

**Found by.** The first run of the simulation's programs for large files, in 7 of 10 seeds.

**Symptom.** A copy with `io_submit` had the bytes of one version, and ended at the size of an older or a newer one. A sparse copy with `sendfile` had the extents of one version and the pages of another.

**Cause.** Linux answers an asynchronous read at or past its cached size with 0, and a `read` does not update that size. Any `stat` could lower it under a pass.
Page reads ignored passes, and a second reader could cache newer pages for the first.

**Fix.** A read or seek that ends before the size of its version first raises the kernel's size, if that may be smaller. While a pass is in a rewritten version that is larger, or has only made seeks,
lookups get a new inode. Linux does not adopt a smaller size from an `fstat` then. A page read fails with `ESTALE` if a listing of extents on its inode has a rewritten version, and otherwise ties that listing to its version.

**What remains.** The inode has one size. While it keeps older pages, an asynchronous copy still ends at their size, and raising it would pad the copies of those pages. A lookup still lowers it if the inode has a writer.
A first asynchronous read past the cached size reaches no code of the mount.

**Cost.** One probe for each larger version that a descriptor reads in part.

**Test.** `asynchronous_calls::copy_has_the_size_of_its_version` in `crates/cli/tests/mount`, with an expected failure beside it, and `large_files.rs` in `testing/filesystem-simulation/tests`.
Because of what remains, the asynchronous readers there have a mount of their own.

**Why no fix is possible.** `fuse_direct_IO` returns 0 for a read at or past the cached size before it builds a request. The mount would have to raise that size before the other client's write is acknowledged.
So every writer would wait for every mount that has the file open, and would have to give up on one that is paused or cut off. That one's kernel keeps answering from its size. A reader could also block writers, which the trust model excludes.
