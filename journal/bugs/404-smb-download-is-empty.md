# 404. An SMB download beside a save succeeds with 0 bytes (open)

**Found by** a model tester of the fixes, as a gap in the fix of [bug 345](345-smb-download-beside-local-save.md).

**Symptom.** A program on the gateway has emptied a file, and has not yet written. `smbclient get` exits with 0 and an empty copy. A local disk does the same.

**Cause.** An unfinished rewrite is visible on its mount. Even while the mount refused such reads, a client that was shown a size of 0 sent none.

**Why it stays.** No fix was built. Refusing the `open` would bring back [bug 403](403-running-log-is-unreadable.md). Showing the old size would give local programs a wrong `stat`.

**Expected failure.** `reopened_descriptor_gets_no_empty_contents_of_an_unfinished_rewrite`.
