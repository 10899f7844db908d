# One version for a large read

## The problem

While another client replaced a 4 MiB file, 8 to 19 of 40 results were a mix of versions on 0.1, for each of `read`, `mmap`,
`sendfile`, `cp` and `cat`. Now none is. Each request was consistent, but the kernel splits calls into requests.

## `read`

| Option | Verdict |
|---|---|
| Pin at `open`, as `--pin` does | `tail -f` and databases go stale |
| Keep the version for any sequential reads | Two separate small reads must each be fresh |
| Keep it for a request that continues a maximal one | Chosen |

A continuation still runs a freshness round, and takes the new version if the bytes already returned are unchanged. Comparing
the covering tree hashes costs one round for any length. The partial segments at the ends are compared as bytes, because an
append encrypts the last segment again.

`cat` ends with a read at the end of the file, which would return the tail of a longer new version. So a run also continues after
a short reply. For a file that fits one request, the mount keeps a hash of the bytes instead of a pin, which would cost 20
messages for each small file.

## Pages

I expected `sendfile` to bypass the page cache, as `fuse_splice_read` in Debian's 6.12 source does for direct I/O. On the 7.3
test kernel it returned cached pages of a replaced version. So the pages of an inode come from a pin too.

That alone fails with two readers: any `open` or `stat` makes the kernel drop the pages and adopt the new size, in the middle of
the other's copy. An inode with only readers therefore keeps its version, and later lookups get a new inode with the same
`st_ino`. My first version never refreshed the old inode on a `stat` by path. A server that caches descriptors and revalidates them
that way would have sent the old version forever, so a thread that has read the pages now refreshes them with any `stat`.

Writers and lock holders cannot be split across inodes, since their mappings must share pages. Their inode drops its pages instead.
Dropping is what let 0.1 commit a stale mapping's store into the winner's version: the page was read again, and looked current. The
kernel sends a dirty page through an arbitrary mapped descriptor, so the mount refuses dirty pages while any such descriptor is stale.

A cached page is reused with no request. Without a `stat`, `open` or lock, `sendfile` through an old descriptor stays at its version.
Polling would bound that, at the price of mixing versions in a slow download.

## The size of the pages

A commit between a copier's `fstat` and its first page gave one version's bytes with another's size. The stress run has 1 to 6 threads
that call `shutil.copyfile` while another mount rewrites the file with changing sizes, without a pause.

| Design | Cut short | Padded with zeros | Copies |
|---|---|---|---|
| An empty `FUSE_NOTIFY_STORE` raises the size; a short read lowers it | 56 | 1 | 3,033 |
| The store carries the file's last byte | 0 | 2 | 1,323 |
| Also, a first readahead that may have to lower the size fails, and the kernel repeats it | 0 | 3 | 9,151 |
| Also, a read wholly past the end waits for the short read before it | 0 | 0 | 3,657 |

The empty store was a misreading: `fuse_write_update_attr` raises the size only if a byte was written. The kernel ignores a short
read if the attributes changed while it was in flight. Once the version is fixed, the mount delays such changes, which is why the
repeated read succeeds. It cannot see a read that is still in the kernel's queue, and no notification lowers a size, so a narrow race remained. [Verifying the size](bugs/78-copy-has-old-length-and-new-bytes.md) has since replaced all four designs.
