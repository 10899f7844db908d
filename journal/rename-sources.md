# What a rename checks of its source

Three faults were found with directed tests on two or three mounts, without any injected failure.

| Fault | Before | After |
|---|---|---|
| vim renames `f` to `f~` while another mount rewrites `f`, whose `fsync` then succeeds into a removed file | Every time | vim's save fails, and `f` has the other save |
| Two saves of one version both rename `f` to `f.1` | 28 of 251 rounds | 0 of 30 in each run of `renames.rs` |
| Three mounts rename `job` to `job.claimed`, and several succeed | 20 of 100 rounds | 0 of 500 |

## Backup saves

The mount compared the source with the saver's base, and the directory layer then looked the name up again and moved whatever it
found. Nothing looked at leases.

| Option | Verdict |
|---|---|
| Hold a shared lease on the source around the directory's change | 2 round trips, but a renamer that pauses for 12 s loses the lease and still commits. Not built |
| Mark the source as replaced | The backup could never be written again. Not built |
| A conditional version of the source inside the transaction | Chosen. Only a backup rename by a process that read the file pays for it |

Every other rename of a regular file only lists the source's leases, in the round of its lookups. As a separate step that made
a rename 3 round trips instead of 2.

Three more holes of the same kind followed:

- **A refusal is not the end.** After a failed `rename`, vim copies the file and unlinks it, and so does `shutil.move`. Checking every
  `unlink` would refuse the removal of logs and lock files that other machines hold. So only a process that has tried a backup
  rename of that name has its `unlink` checked.
- **The in-place saver comes second.** Its lookup precedes the rename and its lease follows it, so it rewrites the backup. Comparing
  the versions at the lookup and at the lease was the first idea. It fails, because a lookup can see the source's new version and
  the still undecided name. So that version marks the file, and a saver that finds the mark settles the name. At first
  the next write cleared it; 2 of 300 seeds then let a rewrite through behind an append.
- **Lookups that straddle a rename** find one file under both names. That path skipped the check and called the directory layer, which
  by then found the winner's new file. The race test met this once, in its first run from another PID namespace.

### The check belongs to the commit

At first the name was checked only when a save took its lease. A fault run then lost a save: the lease lapsed under a buffered
rewrite, the backup rename went through, and the commit accepted the marked version because its bytes were unchanged. Appends and
positional writes were never checked, so they succeeded into a backup that vim removes at once.

| Option | Verdict |
|---|---|
| Fail every commit after a lost lease | Appends have no lease, and a grid restart would fail saves that conflict with nothing. Not built |
| Look the name up before each commit to a marked file | A round trip for ever, and a second rename can pass between lookup and commit. Not built |
| The mark carries its transaction's id, and a commit accepts only an id after which it has found the name | Chosen. One lookup for each node and rename |

A renamer that has not read the file sets no mark, so a log's writers follow a rotation, as on a local disk. A rotator that reads
the log before it renames it cannot be told from an editor, and other mounts' writers get `ESTALE`. The mark does not say which name
was lost, so at first a descriptor of a former backup was also refused if another client moved that file before the node's first commit.

| Option | Verdict |
|---|---|
| Put a digest of the lost name in the mark | A second backup rename overwrites it, and a descriptor of the first name then writes the backup. Not built |
| Check the name when the file is opened for writing | Chosen. It is the same lookup, made earlier |

A descriptor that was already open during an aborted or undone backup rename is still refused, if a plain rename follows before its next commit.

### Between the two renames

While `f` was missing, a stale save's rename to `f` succeeded, in about 1 of 2,500 racing saves. Refusing every save to a missing name
would be permanent, because the saver cannot read the file again. So the refusal needs a marked file among the first 64 names that
extend `f`, and a base that was written or replaced. A creation by `open` gets the same check, unless it has `O_EXCL` or `O_APPEND`.

At first a base that was only marked counted as stale too. That refused a saver who had read the latest bytes, and who could not read them again.
Now that saver wins, and the second step of the backup save fails.

## Equal renames

The guess was right: `vfs_rename` returns 0 if its two lookups give one inode, and sends no request. A file now gets a new node id when
it is found under a new name; `st_ino` stays. Directories have the same fault within one parent, where `d_splice_alias` moves the
dentry. Across parents they at first kept their node, so that `getcwd` would recover. But that move only tries the rename mutex, and 21 of
1,398 lookups failed with `ESTALE` during unrelated renames. So a directory gets a new node under a new parent node too.

The simulation had missed this for a plain reason: its kernel always sent the request, and the test on real mounts avoided
replacing renames because of this very behaviour. Both exceptions are gone.

## Retention

A client 30 days ahead purged all trash, and one 30 days behind stored expiry times in the past. Both now use the median clock of a
read quorum of the directory's servers. A time in every head reply would cost no round trip, but adds bytes to the hottest message.
So it is a request of its own, whose answer is extrapolated for 90 s. A mount's collector renews it each minute, and a command
pays one round trip.
