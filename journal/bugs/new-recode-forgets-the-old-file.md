# `recode` lost what belonged to the old file

A tester found these in the first build with `recode`, each in 3 of 3 runs with no fault. All follow from the copy being another file. `cli/tests/mount/recodes.rs` has the tests.

| Symptom | Cause | Fix |
|---|---|---|
| `--trash-retention 0s` dropped all automatic versions. The default shortened those of 30 days | The option also sets the client's retention of versions | The client uses the longest retention of any version that it copies |
| After a restore from an earlier snapshot, a link outside the target read stale bytes | `recode` had redirected it, and the restore exchanged the copy for the old file | The restore recognizes the copy, and writes the old bytes to it |
| `sync --delete` removed a copy that someone had edited | The `sync` tag was dropped | The copy gets a tag that says "unchanged" or "changed", as the old one did |
| A link in a linked directory read stale bytes | The search entered only owned directories | It follows links, and visits each directory at most twice |
| `truckee log` showed the recoder at the times of the original saves | Copies kept the source's change time, also those of `cp`, `sync` and restores | A copy's change time is when it was made |

## Recognizing the copy

| Option | Problem |
|---|---|
| Another encoding under the same name | Wrong after `cp --profile`, a rename, or a conversion there and back |
| An extended attribute | `cp` and `sync` would copy it |
| A field in the metadata | A `sync` tag and a transaction's state leave two bytes |
| The restore searches for links too | Every restore would walk all aliases, and change entries outside its target |
| **The identifiers of the replaced files, in the metadata of an empty version 1** | Servers forget it after 16,384 versions. A restore reads the status of each new, moved or removed file |

## Open

- A mount refuses the save of a program that loaded the old file, although the bytes are equal. It compares files by identifier. Nothing is lost: the save fails with `ESTALE`.
- The earlier authors are missing from the copy's `truckee log` and `version list`, because a client has one writer name.
