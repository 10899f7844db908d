# Another local process cut or mixed a copy

**Found by.** Testers of [bug 78](78-copy-has-old-length-and-new-bytes.md).

**Symptom.** After another machine's save, a `sendfile` copy was cut or mixed once a local process wrote, opened, locked or asked for the size. An asynchronous copy beside an idle writer ended at a newer, smaller size.

**Cause.** An inode has one size and one page cache, and Linux uses both without a request.

**Fix.** A second read-write `open` no longer joins an inode whose stale pages only read-only descriptors have read. A lookup gets a new inode if a pass needs the old size, also beside a writer.
That first hid local appends from asynchronous reads of the new inode, so a change of the size now probes such inodes.
The first `fstat` after an `open` fails if a possible copier outlasts its 5 s wait. It used to move the pages, so one `cp` could cut another that had stalled.

**Cost.** A program whose `open` races with a save can get `ESTALE` beside an idle reader. With the first two fixes, two inodes share no pages, so a store into one's mapping reaches the other's only at its write-back. Two stores into one page make the second `msync` fail.

**Tests.** `page_copies::copy_keeps_its_version_when_a_second_writer_opens_the_file` and `asynchronous_calls::copy_beside_an_idle_writer_keeps_its_size_at_other_calls_by_path` in `crates/cli/tests/mount`,
and `mapped_pages::first_fstat_after_an_open_fails_beside_a_stalled_copy_of_cached_pages` in `crates/mount/tests/simulated`.

## The trials

A copier sent 64 KiB of 4 MB, the file was overwritten with 4 MB or 1,500 bytes, another process acted, and the copy went on. In the last two rows that process had mapped the file, and mapped it again.
The kernel was 7.3. The commit "Try three ways to keep a copy of cached pages whole" has the trials.

| The other process | ext4 | Mount, before | Now | `O_DIRECT` source | An inode for each `open` | `fstat` moves no shared pages |
|---|---|---|---|---|---|---|
| Does nothing | Wrong | Whole | Whole | Whole | Whole | Whole |
| Opens it for writing again | Wrong | Wrong | Whole | Whole | Whole | Wrong |
| Writes | Wrong | Wrong | Wrong | Wrong, since a write is a barrier | Whole | Wrong |
| Locks | Wrong | Wrong | Wrong | `ESTALE` | Whole | Wrong |
| Calls `fstat` | Wrong | Wrong | Wrong | Whole | Whole | Whole |

- **An inode for each `open`** fixes every row, and breaks programs on files that never change. A name has one dentry, so a second `open` turned the first descriptor's link in `/proc` into `g (deleted)`.
  By argument, each process would also cache its own copy of a mapped asset, and shared mappings would not be shared.
- **Keeping the pages at an `fstat`** gave the other process the old bytes in its new mapping. A program that only calls `read` got `ESTALE` from `fstat`, because an idle process had the file open and a third had once copied it.
- **Failing the copier's page reads after a lock** changed no result. The locker had refilled the cache or lowered the size, so the copier sent no request.
- **Serving `FUSE_COPY_FILE_RANGE`** was not built. It is sent only within one mount, never for `sendfile`, and `generic_copy_file_checks` first cuts the length at the cached size.

## Failing the `close`

The trials overlooked one request that every copier sends: the `flush` of its source. It now fails with `ESTALE` if another process has moved the pages past a rewrite. The copy is still wrong, but `cp` and Python's `shutil`
report it. Rust's `fs::copy` ignores that error. The mount cannot tell a copy from a mapping or an idle descriptor, so their `close` fails too, unless they have called `read` or their process locks or writes.
`close_fails_after_another_process_has_moved_the_pages_of_a_copy` covers a lock of the file, a lock file and an append.

My first version missed the append, after which the session's base has the new version with the old metadata, and so no trace of the rewrite.

## Why the rest stays

Two processes that open an unchanged file must share its inode, by the first trial. After a lock, one's mapping must show the new version, so the inode gets the new size and pages. The other's `sendfile` then sends
no request that could fail. Only refusing the lock would protect it, for as long as any idle descriptor is open.

The structural fix is in Linux: `fuse_splice_read` has been changed to call `copy_splice_read` for `FOPEN_DIRECT_IO`, and stable kernels are getting that. Copies then arrive as `read` requests and form a pass.
`O_DIRECT` selects that path on every kernel, which `direct_copy_fails_after_a_lock_has_moved_the_cached_pages` tests.

An asynchronous read at or past the cached size returns 0 in `fuse_direct_IO`, before any request. Only a notification before the other machine's acknowledgement could prevent that, and a stopped mount sends none.
Beside older pages the size cannot be raised, because `sendfile` would pad their last page with zeros.

A lock can leave an unrelated process's mapping at its version, switch it, or kill the process with `SIGBUS`. Only the first keeps one version. ext4 did the same after a save by rename and a lock.
