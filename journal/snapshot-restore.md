# Restoring a tree from a snapshot

The goals: no data moves for a file that still exists, a kill at any point loses nothing, and a second run finishes.

| Option | Result |
|---|---|
| Restore each directory's pages as a version | One write for each directory. It gives a moved file two owners, leaks new files, and revives old intents and trash |
| `sync --snapshot` onto the same path | It works, and stays available. It uploads every changed range again, and all of a renamed file. Ransomware does both to every file |
| Match entries by file identifier, with a journal of planned steps | A resume needs the journal, on the same machine |
| **Match by file identifier, and derive each step from the two trees** | Four walks, of which the last three read cached pages. A resume reads each finished copy and its source again |

## The walks

1. List each live directory, its trash and its own version in the snapshot. Remember only entries that differ, so memory follows the changes and not the tree.
2. Move directories back, from the top. A directory's ancestors are final before it moves, so no move closes a cycle.
3. Move files back, and revert them on the servers. This follows all of walk 2, because nothing can leave a directory that is still in the trash.
4. Restore links, which need the new capabilities of walk 3, then trash the new entries, and set the directories' attributes.

## An entry that holds another's name

| Option | Problem |
|---|---|
| Trash it, and restore it later | Finding its trash identifier lists the trash, which is quadratic for a renumbered frame sequence. A trashed directory refuses to give up its files |
| Order the moves, and break cycles | The order spans directories, so it serializes them |
| **Rename it to `NAME.displaced-ID`** | A kill leaves that name until the next run |

A task locks one file's location at a time, so swaps cannot deadlock. A regular file that is newer than the snapshot goes to the trash under its own name, since no path needs it.

## Limits chosen

- A file that has left the target is copied. The first plan renamed it back within the target's parent. That takes `scene_v2` away from someone who renamed `scene` and kept working.
- New entries are trashed only if nothing has failed. A new directory may hold a locked file of the snapshot.
- A copy is recognized by its bytes. Size and time would accept an encrypted file whose time was reset.

## A wrong guess

Equal content identifiers were to mean "already reverted". A restore did not carry over `content_root`, so a file with extended attributes was reverted on every run. It does now.
