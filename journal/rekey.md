# Rekeying a tree

**`rekey` does not exist.** This is its design, from reading the code. Nothing here is measured.

A capability cannot be revoked, so taking access back means copying a tree under new keys. That must resume after a kill, and lose no concurrent save.

[`recode`](profiles.md#recode) already copies one file with its attributes and retained versions.

## Design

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

## Why it is not in 0.3.0

A draft of about 1,000 lines compiled, and never ran. Its step 5 deletes the old files, so one mistake in the copy would be a permanent loss. Without step 5 the old tree stays in the trash for days,
and a program that calls `File::commit` with an old capability gets an acknowledgement for a write that nobody will read.

A fix needs a state that servers enforce, in which a file is readable but takes no new version, and the frozen directory state of step 2. Both change formats, and need the model and the file system simulation.
Until then, the runbook's copy and `delete` contain a leak.
