# Syncs of a renamed directory and of its parent refused each other's files

**Found by:** a model tester of the operator's tools. The fix of [bug 250](250-sync-deletes-moved-directory.md) caused it.

**Symptom:** After one rename of the directory, each run exited with 3, also after a run with `--force`.

**Cause:** The parent's sync tagged the files with the salt of the rename, and the directory's own sync with the salt 0.

**Fix:** A directory's record has the salt with which a sync has last opened it. A sync whose root it is writes with that salt, and also accepts the tags from before a move.

| Option | Why not |
|---|---|
| Compute a root's salt from its ancestors | Each rename of a root would refuse its files, and an alias has no ancestors |
| Record the new entry once all files are tagged again | Their tags would then have the wrong salt |

**Cost:** The salt takes 4 bytes of the record, so the digests of a directory's owner and extended attributes have 24 bits each. Release 0.3.0 wrote neither.

**Test:** `syncs_of_a_renamed_directory_and_of_its_parent_accept_the_files_of_each_other`.
