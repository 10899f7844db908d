# Two kinds of write to a replaced file went to the trash

**Found by:** a model tester of the admitted bugs.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| The library's `File::commit` acknowledged the write | Only `Directories::commit_edit` read the mark | The client refuses to change the bytes of a marked file, unless the edit says that it checks the mark itself | One decryption of the metadata for each such edit. It cannot decide a transaction, so after a killed rename it fails until one `commit_edit` has |
| Any unconditional write succeeded, if the file had over 100 bytes of another application's metadata | The mark did not fit, and was left out | The replacement fails | Such a file must be removed before another takes its name, and bulk commands name and skip it |

**Options:** A shorter mark would not fit beside 128 bytes either. Moving the end of the metadata into an extended attribute would damage it for that application after an abort.

**Tests:** `replaced_file_refuses_a_plain_commit`, `file_without_room_for_the_mark_is_not_replaced`.
