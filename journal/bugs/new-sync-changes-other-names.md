# `sync` changed or refused the wrong names

A tester found these in the first build with `sync`, each in 3 of 3 runs.

| Symptom | Cause | Fix |
|---|---|---|
| `a` and `b` are hard links. Both are removed and an unrelated `a` is created. The backup of `b` then has the new bytes | A grid's file is updated in place, and `b` still linked to it | The first update lists the destination's links. One that the source lacks becomes a copy first. With `--delete` it is removed instead |
| A user renames any synced file over a copy, and the next sync overwrites it without a conflict | The tag did not name its entry | The tag's version is XORed with a digest of the directory and the name. Metadata had only two spare bytes |
| `--delete` reports a false conflict for a local file whose last other link it has removed | The record had the change time from before `sync` made the link | The records of linked files are renewed at the end |

A flag in the tag, "this file has links", would save the listing. It was rejected because a grid's source can gain a link without any change of its file.

## Open

- An edit of a hard-linked local copy that restores its size and modification time is not seen, because links change the change time too.
- An overlap through a mount is not seen. `sync --delete /mnt/x/d main:x` moves its own source to the trash, and `sync /mnt/x main:x/backup` copies its own output.
- If a directory or a link replaces a file, a link to that file which the source lacks ends when the trash is purged. That is by reading the code.
