# A save to a removed file could be purged at once

**Symptom.** Another machine runs `rm f; echo new > f` while a program has `f` open. The program's writes and its `close` succeed, and go to the old file.
That file expired a retention period after its *removal*, so a save on the seventh day was freed minutes after its acknowledgement.

| After the other machine's | ext4 | NFS | A mount |
|---|---|---|---|
| Rename over `f` | The write succeeds, and is lost at the last close | `ESTALE` | `ESTALE` |
| `rm f`, and a new `f` | The same | `ESTALE` | The write succeeds, and is in `.versions/f` and the trash |

**Fix.** A purge of expired trash skips a file whose change time is within the entry's retention period, and a tree that has such a file. `trash purge --all` and `--id` do not.

**Rejected.** Both ways to refuse the write make common calls slower for a case that a local disk also accepts.

| Option | Cost |
|---|---|
| `rm` marks the file, as a rename does | 8 round trips instead of 1, and a decision record for each removed file |
| Each acknowledgement looks up the name | 6 more requests for each edit after a pause, and for every edit in a busy directory |

**Cost.** One read for each file of an expired tree. The change time is from the writer's clock, so the period after a write is off by that clock's error. It is never shorter than before.

**A trap.** File times are real in a simulation, and its servers' clock started within a week of the real date. It now starts 520 weeks earlier.

**Tests.** `write_after_a_removal_stays_restorable_for_a_whole_retention_period`, and `save_to_a_file_that_another_mount_has_recreated_is_listed`, which also passed before.

**What remains.** The write still succeeds, and `trash purge --all` frees it. A run of the same calls on ext4 gave the same results for `write`, `fsync` and `close`, and ext4 frees the data at that `close`.
Programs rely on that when a cleanup removes their scratch file or their rotated log. The expected failure is `write_fails_after_another_mounts_removal`.
