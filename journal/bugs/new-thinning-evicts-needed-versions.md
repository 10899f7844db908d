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

## Variants

A second tester found these, each in 3 of 3 runs. The first three had one cause: the list did not say which versions ended a save.

| Symptom | Fix |
|---|---|
| Three killed saves evict the last complete version if each writes and syncs the whole file twice | An entry is `may_be_partial` if the descriptor that wrote it was still open. A first rule, that the same descriptor replaced it, missed a program that opens the file twice. The newest whole replacement without that flag is protected |
| Beside three protected versions of colleagues, one save with two whole replacements evicts the version from before it | The same |
| Four interrupted SMB copies that set the size first evict it. No mount sees a kill | Each root has `written_size`. A version whose end was never written gets the same flag |
| `slow-filter < .versions/f/V > f` evicts V while it is being read | A client protects the version that it opened last, while it is open |

The flag only adds a protection, so a wrong one costs no more than before: a sparse disk image, or an editor that saves through one descriptor all day.

Options for the unwritten end:

| Option | Result |
|---|---|
| Count the data bytes | A writer does not know whether it overwrites a hole |
| Read the parent's last leaf when retaining | One more round trip for each whole replacement |
| The mount records a failed save at `close` | One more commit for each sparse file, and a guess in the mount |
| Keep the end of the last written byte in the root (chosen) | No I/O, and one byte in most roots. It misses a copy that wrote its last block before an earlier one |

Every open version could be protected, but 18 readers would then exceed the list's limit.

## What no bounded list can keep

- An interrupted copy that did not set its size makes exactly the calls of a complete, shorter save. After four, a policy with four slots must evict
  some version, and either choice is wrong for one of the two histories. The largest version is kept. A version also goes last if all later ones are smaller by an eighth;
  that threshold was a half, which lost the tester's file to copies that stopped at two thirds.
- `{ echo header; cat V; } > f` is two saves, and the first commits before anything names V. A save that finds the list full evicts one version. `cat` then fails with
  `ENOENT`, and the contents from before the command are retained. Thinning at the descriptor's release instead would add a commit to every `> f`.
