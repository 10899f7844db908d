# Thinning evicted versions that were still needed

A tester found these on real mounts, in the first build with retained versions. Each occurred in 3 of 3 runs.

| Symptom | Cause | Fix |
|---|---|---|
| Four killed saves evict the last complete version if the program sets an extended attribute | The record of the kill has the root of the contents, and the next save compared it with the root of the whole tree | Compare the contents' root |
| Sixteen killed saves evict it if each has two steps, such as a body and then a header | The second step retains the first, and only the last is recorded as failed. The first step then counts as the last complete version | Also protect the newest complete version that a write replaced entirely |
| `cat .versions/f/V > f` leaves `f` empty and V gone | The shell's truncation commits before `cat` opens V, and its thinning chose V | An emptied file keeps one more version, and its next write thins the list |

## Rejected

- **Record every step of the killed process as failed.** The mount would need a list for each process, and a program that saves for a
  day and is then killed would have all of its saves evicted first.
- **Thin only at the next truncation.** A user who always saves with `>` then meets the same loss, one version later.
- **Pin a version when its name is looked up.** The shell truncates before anything looks the name up.

The extra version takes no more space than the contents that it replaces. The list's limit grew from 16 to 17 automatic entries.

## Open

A second tester found variants of two fixes, each in 3 of 3 runs. Neither has a test yet.

- Three killed saves evict the last complete version if each writes and syncs the whole file twice. The first step is then a complete, wholly replaced version.
  The mount could record a descriptor's steps since its last truncation as failed, unless another client wrote in between.
- A redirection still evicts its source if some output commits before the source is read: `{ echo header; cat V; } > f`, or a filter that pauses for over a second.

Three protected versions of colleagues and the parent fill the four whole replacements. One program's two whole replacements in a row
then evict the version from before its first. Only a higher limit would keep it.

A save that fails where no mount sees a kill, and that has set the full size first, looks complete. Four interrupted SMB copies
in a row therefore evict the last complete version, and two do if three colleagues' versions are protected. Such a version has
holes, so a count of data bytes in each entry could tell it apart. Writers do not know that count, and it was not tried.
