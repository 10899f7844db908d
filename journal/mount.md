# The mount

The problem: give programs a POSIX file whose reads are as fresh as the library's, whose `fsync` costs one commit, and
whose conflicts lose nothing. Only the chosen designs were built; the others were rejected on paper. `docs/mount.md` has
the current figures.

## No page cache for `read`

With the page cache, the kernel answers from cached pages and stops at its cached size. Zero attribute timeouts with
`FUSE_AUTO_INVAL_DATA` would revalidate, but by modification time, which is a clock and not a version, and one call could
mix pages of two versions. So every file is opened with `FOPEN_DIRECT_IO`, and `FUSE_DIRECT_IO_ALLOW_MMAP` keeps shared
mappings working. The cost is a quorum round for each request, also when the data is prefetched: on a loaded machine
128 KiB reads reached 104 MiB/s where 1 MiB reads reached 148. That is why `st_blksize` is 1 MiB, although it makes some
language runtimes fetch 1 MiB for a small buffered read.

## One batch in doubt

The library can pipeline an exclusive handle's writes, but after a timeout the mount would have to work out which of
several batches were applied. With one sealed batch and one open batch there is one question. Overlap comes from filling
the open batch during the commit, and a large contiguous batch goes through the streaming path, which codes on several
threads.

`resolve_write` can settle an open version with an empty one, which an exclusive handle takes for another client's: a
timeout would turn into `ESTALE`. So the mount first commits an empty edit through the exclusive handle, and only then
asks who won the version.

A read overlays the buffered changes only if the grid returns the session's base version. Any other version may be the
session's own commit or a rival's, so the read is repeated with commits held off. Holding them off for every read would
have been simpler, and would have put each read behind any `fsync` in progress.

## Hard links are refused

git stores an object by `link` and then `unlink` of the temporary name. If `link` made a non-owning entry, that would put
every object in the trash and destroy it a week later. On `EPERM` git uses `rename`.

## What failed

- **`syncfs` before unmounting** was meant to collect the dirty pages of shared mappings. It passed on its own, and lost a
  mapped page once in the whole suite under load: it starts the writeback of a FUSE file system but did not wait for it.
  Invalidating each written inode does wait.
- **A writer on a pinned inode.** At first, opening a file for writing on a `--pin` mount unpinned the inode's attributes,
  so an earlier reader's `fstat` showed 4 bytes instead of 1 MiB. Now that open returns `ESTALE` once, and the kernel's
  retry looks up a new inode.
- **`mkdir` answered with size 0** and later `stat` calls with the real size. pjdfstest noticed.
- **The first million-operation fsx run ended with `EIO`.** With a load average near 260 and one saturated disk under all
  servers, five servers missed the 7 s timeout together. The mount reported that outage as it should, and fsx stops at any
  error.
