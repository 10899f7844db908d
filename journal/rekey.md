# Rekeying and recoding a tree

**Neither command exists.** This is their design, from reading the code. Nothing here is measured.

A capability cannot be revoked, so taking access back means copying a tree under new keys. A new encoding needs a copy too. Both must resume after a kill, and lose no concurrent save.

## Copying one file

Write each retained version in order, as its differences from the previous one (`TreeLevel`), and then the latest. Retain each by a separate edit: an append retains nothing, and
whole replacements have a lower limit. Version numbers, writers and expiry times become those of the copy. Leaving the versions with the old file would end the named ones with the trash.

## Rekey

| Option | Problem |
|---|---|
| Replace each file in its directory | The directory's old capability reads the new keys |
| Give the name to an empty tree first | Readers see missing files |
| Freeze the tree, and then copy it | It is read-only for the whole copy |
| **Copy, freeze, copy the changes, exchange, delete** | Twice the space until the end, and a changed file is copied twice |

1. Copy the live tree to a sibling directory, or to a new root. A local log has a fingerprint of each finished copy. A `SyncTag` would make a later `sync` misjudge the file.
2. Freeze each directory, decide its transactions, and mark its files as replaced. A new directory state refuses only `put_entry` and `remove_entry`, so intents and purges continue. An exclusive lease, such as an NBD export's, fails the command and ends the freeze.
3. Copy what has changed, and then the links and the directories' attributes.
4. One change of the parent renames the copy, and puts the old tree in the trash. For a root, a trash entry in the new root is the commit point.
5. Delete each old file on condition of its version, if its fingerprint is in the log. Name any other.

Step 5 is needed because only clients enforce the mark: `File::commit` and a mount's attribute changes skip it, and a link from outside would read stale bytes.

- Two machines must not share an unfinished copy. The slower one would overwrite the tree that the other has exchanged.
- `snapshot restore` must not move a frozen tree back from the trash, which would make the old capabilities valid again.
- A link from the tree to an ancestor reveals the new keys, and an alias of a subdirectory looks like a root. Refuse both.
- No file records its links, so the report walks the user's aliases. It must not redirect a link, which may be the former member's.
- An entry that a snapshot of the tree has, and whose file now lives elsewhere, still has a known key. Report it.

## Recode and profiles

One transaction replaces a file on `Precondition::Version` and redirects its links. After a kill between two separate steps, a link would show stale bytes. A file's encoding shows whether it is finished.

A directory's profile fits bit 13 of its stored mode. `put`, `cp`, Python and HTTP with a length know the size before the creation. A mount does not, and replacing the file at its close would
change its inode number. So a mount's small files would get the wide code until a `recode`.

## Also missing

Scratch stamps are in neither the model nor the seeded simulation. HTTP and Python cannot read a snapshot. The fault tests have not run on the archive encoding.
