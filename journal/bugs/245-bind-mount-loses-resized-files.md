# A bind mount could not map a resized file once the original was unmounted

**Found by.** A model tester of the mount's latest fixes. Rank 3, a regression of the size probes.

**Symptom.** After `mount --bind` and `umount` of the original mount point, a file that another machine had extended twice gave `SIGBUS` or `ESTALE` at its last page, also through new opens.

**Cause.** A size probe needed the original mount point. Only a successful one clears `unprobed_sizes`, without which `may_zero_pages` refuses the page.

**Fix.** If that path no longer has the mount's device, a probe takes another from `/proc/self/mountinfo`. That also covers `mount --move`.
If there is none, as for a container's bind mount or after a lazy unmount, a lookup gives the file a new inode before its second unprobed size.

**Options.** A private clone of the mount would always be reachable, but would keep the file system alive after its last unmount.

**Cost.** One `statx` for each probe. Without any path, a lock can still fail with `ENOLCK`, and a page read through an earlier descriptor with `ESTALE`.

**Test.** `moved_mounts.rs`, on real mounts.
