# `sync` changed or refused the wrong names

A tester found these in the first build with `sync`, each in 3 of 3 runs.

| Symptom | Cause | Fix |
|---|---|---|
| `a` and `b` are hard links. Both are removed and an unrelated `a` is created. The backup of `b` then has the new bytes | A grid's file is updated in place, and `b` still linked to it | The first update lists the destination's links. One that the source lacks becomes a copy first. With `--delete` it is removed instead |
| A user renames any synced file over a copy, and the next sync overwrites it without a conflict | The tag did not name its entry | The tag's version is XORed with a digest of the directory and the name. Metadata had only two spare bytes |
| `--delete` reports a false conflict for a local file whose last other link it has removed | The record had the change time from before `sync` made the link | The records of linked files are renewed at the end |

A flag in the tag, "this file has links", would save the listing. It was rejected because a grid's source can gain a link without any change of its file.

## An edit of a hard-linked local copy

An edit that restored the size and the modification time was overwritten, because the records ignored the change time of a file with links: each new or removed link changes it too.

| Option | Problem |
|---|---|
| Always compare the change time | `cp -al`, the usual rotation of backups, makes every file a conflict |
| Compare with the source if the change time differs | No answer if the source has changed too, which is the case that loses data |
| **Record a digest of the contents, computed during the download** | 12 bytes a file, and one read after each change of its links |

The digest also decides for a record that a killed sync left pending, which had the same gap.

At first the digest decided only for a file that had links, so `cp -al out x; rm -r x` still made every file a conflict. It now decides for every change of the change time, together with a digest of
the mode, the owner and the extended attributes. That also detects a `chmod` of a linked copy.

## An overlap through a mount

`sync --delete /mnt/x/d main:x` moved its own source to the trash, and `sync /mnt/x main:x/backup` copied its own output. `cp -r` had the second bug too.

Parsing `mountinfo` would find the mount, but not which of its directories a mount of a subtree or a directory link shows. A mount's inode numbers already derived from the file's identifier,
except for its root and below a directory link. Now 44 bits of each do, so `Node::is_same_file` compares a local path with a grid's file, and all overlap checks use it. A snapshot's nodes have other numbers.
`cp main:f /mnt/f` and `get` replaced their own source by a new file, since only uploads had the check. Every download now has it, unless it reads a snapshot or a retained version.

An SMB or NFS export renumbers inodes. Times do not identify a directory there, because Samba reports the modification time as the change time. So `sync` looks for directories with the names of the other side's root,
creates a temporary file in the destination's one, and looks it up in the source's. An ordinary run has no such pair, and creates nothing. `sync_refuses_an_overlap_through_an_export` uses an overlay of a mount in place of an export.

## A link to a replaced file

If a directory or a link replaced a file, a link to that file which the source lacked ended when the trash was purged. Only an update had made such links copies. Both replacements now do.
