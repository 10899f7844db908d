# `sync` replaces or deletes links that no sync has made

Found by a model tester (the fixes of this round).

**Symptom.** An upload replaced a link to a library file with stale bytes, and deleted a colleague's new link, with exit code 0.

**Cause.** A link has no record, and counted as having nothing to lose.

**Fix.** A sync links only to its own copies. So a link to a file outside the destination needs `--force`, as does, in an upload, a read-only link or one to a directory. Such a link stays while its contents equal the source.

**Options.** An entry has no room for a record. A link that a user makes to a file inside the destination therefore still looks like a copied one; its file keeps its owner.

**Cost.** The first link to be replaced or removed causes two listings of the destination. After a kill between the removals of an owner and of its link, that link needs `--force`.

**Tests.** `links_that_no_sync_has_made_need_force`.
