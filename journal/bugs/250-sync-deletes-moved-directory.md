# `sync --delete` trashed a directory that was moved into its destination

Found by a model tester (backup).

**Symptom.** A colleague moved a tree that another sync had written into the destination. `sync --delete` trashed it without `--force`.

**Cause.** A file's tag names its directory and its name, and neither changes when a directory above it moves.

**Fix.** A directory's tag has a digest of the entry under which a sync first finished it. The difference from its current entry, summed from the destination's root down, is a salt for the tags of its files. It is 0 until something moves, so existing tags stay valid.

| Option | Why not |
|---|---|
| Refuse a moved directory, and tag it again when it is synced | The new tag would adopt the files that the source lacks, and the next `--delete` would remove them |
| Put the whole path in each file's tag | Every existing copy would count as changed, and so would a renamed root |

**Cost.** One write for each directory in the first sync after an upgrade. A move before that is not noticed. Below a moved directory, files count as changed after `recode` or after a sync with another root, so they are compared, or need `--force`.

**Test.** `files_of_a_moved_directory_are_neither_deleted_nor_overwritten`.
