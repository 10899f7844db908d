# A mount that could not reach its own root failed locks and tore writes

**Found by.** Two model testers: of access control, and of the documented caveats.

**Symptom.** After a rename above the mount point, or without search permission on its root, `flock` gave `ENOLCK`, and one large `write` became several versions.

**Cause.** A probe walks the mount point's path. A failure to take the inode's lock counted as the end of all calls.

**Fix.** The mount keeps a descriptor of the directory under it, and reads the current path from that, or after `mount --move` [from its list of mounts](245-bind-mount-loses-resized-files.md). It refuses to start if it may not search its root. If the inode's lock still cannot be taken, a call with a maximal request ends only after 1 s without another.

**Options.** A descriptor within the mount would keep it busy. Showing the root as searchable to probes would change the mode that Linux uses for every user. Failing large writes would break a copy that outlasts a lazy unmount.

**Cost.** After a lazy unmount or a later `chmod` of the root, a lock can still fail, and a call whose thread stalls for over 1 s can still be committed in parts.

**Test.** `lock_has_the_current_size_after_a_rename_above_the_mount_point`, `shared_mount_refuses_a_root_that_it_may_not_search` and `large_write_stays_whole_if_the_mount_cannot_take_the_lock_of_its_inode`. Expected failure: `stalled_write_stays_whole_if_the_mount_cannot_take_the_lock_of_its_inode`. Without that lock nothing shows the end of a call, and waiting for the `close` would withhold a finished write for good.
