# `sync` wrote through a symbolic link that had replaced a directory of its destination (narrowed)

**Found by:** a model tester of the operator's tools. It is the counterpart of [bug 382](382-sync-follows-replacing-symbolic-link.md).

**Symptom:** During a download, a user replaced a directory of the destination with a link. 1,495 of 1,500 files were created in that link's target.

**Cause:** A directory was checked for a link once, and each later change resolved its path again.

**Fix:** Before it creates, looks up or lists entries, or changes properties, `sync` checks that the path has the opened inode, or else is still canonical.

**Cost:** One `lstat` for each such step.

**Remains:** The check and the change are two calls, so a replacement between them redirects that one change. Someone who swaps the directory in a loop can hit that window. The expected failure is `symbolic_link_that_replaces_a_checked_destination_directory_is_not_followed`.
Closing it takes a descriptor for each pending directory and `openat` throughout the records, properties and removals, which was not built.

**Test:** `symbolic_link_that_replaces_a_destination_directory_is_not_followed`.
