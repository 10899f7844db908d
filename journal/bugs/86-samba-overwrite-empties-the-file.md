# With Samba's macOS modules, every overwrite failed and left 0 bytes

**Found by.** A trial of `vfs objects = catia fruit streams_xattr` on a mount.

**Symptom.** The SMB open failed with `NT_STATUS_NOT_SUPPORTED`, and the file was empty. Renames and deletions failed too.

**Cause.** The mount had no extended attributes. Samba needs them for a file's streams, and fails the open after it has
truncated the file. It then closes the file normally, which commits the truncation.

**Fix.** [Extended attributes](../extended-attributes.md). Any other failure after such a truncation now leaves a retained version.

**What failed.** Nothing was tried and dropped. Samba's `xattr_tdb` also avoids the failure, but keeps the data on one gateway.

**Cost.** `getxattr` of a `user` name and `listxattr` now cost what `stat` does.

**Test.** `samba::overwrite_streams_and_dos_attributes_reach_a_second_gateway` and `samba::interrupted_overwrite_is_restorable`
in the mount's tests.
