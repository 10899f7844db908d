# Whose version a save is based on

The mount kept one base for each name, set by any `open`. That failed in both directions. A `cat` between another client's
save and the editor's renewed the base, so both saves won. And a process that created a temporary file and renamed it left
a base behind, so exports from mounts A, B, A, A, A gave two successes and then `ESTALE` for good. `O_TRUNC` had no check.

## Who owns a base

| Owner | Fails for |
|---|---|
| The mount | Both cases above |
| The thread, which is what FUSE reports | An editor that loads and saves in different threads |
| The process | `sed f > t; mv t f`, where the saver never read |
| The process group or session | A render daemon, whose jobs share one: a job that read a layer would block every later export of it |
| The process, then those that it may have received data from | Chosen |

A process's own read always decides, so nothing that a relative does can hide its conflict. Relatives count only along a
channel that `/proc` shows: a redirected standard output upwards, and a redirected standard input or a fork without `exec`
downwards. Comparing the child's descriptor with the parent's is not enough for files, because dash redirects its own
descriptor while a command runs. So a standard stream on the mount always counts as redirected.

A channel is not proof. A daemon that gives each job pipes looks like a shell pipeline. Matching pipe inodes would separate
them, but the middle of a pipeline may have exited before its end saves. Instead, such an inferred base refuses one process
only. A real conflict is reported once, and a false one costs one retry.

A process is identified by its PID and start time, so a reused PID inherits nothing. `/proc/PID/stat` takes a lock that
`exec` holds while it closes files, possibly on this mount, so it is never read on a request thread.

## What sets and moves a base

A `read` sets it, not an `open`: a program that saves by `open(O_RDWR)` and `ftruncate` would otherwise renew its own base
just before the check. Bases compare content identifiers, because `chmod`, leases and aborted transactions add versions
with the same bytes.

All readers of the same contents share one base, which the mount's own commits and renames advance in constant time. A base
that another client has made stale never matches again, even if a local process has since written on top.

One LRU list for all records would let `grep -r` evict an editor's base, and with it the check. Eviction therefore takes
exited processes first and the largest readers next.

## What the first version missed

The independent check found three more ways for two saves to win: `truncate` by path, an overwrite without truncation, and a
save into a directory that another client had replaced.

Checking every write of a new descriptor against the process's base would refuse a program that read a header once and
patches records of a large file that others also edit. So only a write at offset 0 counts as a save.

Bases were keyed by the parent's identifier, which survives renames but not a replacement. Keying them by path has the
opposite fault, so a read is recorded under both. The path starts at the highest directory that was just looked up, since
the mount's idea of anything above a working directory may be out of date.

## Backups

A program that renames `f` to `f~` before it saves replaces nothing, so two such saves both won. Refusing the second step
would leave `f` missing. The mount refuses the first, if the new name extends the old one. It does not refuse an `unlink`
or another rename, which programs apply to lock files and queue entries that they have read and others have changed.

## Two races in the name of a base

"Just looked up" meant within 2 s, so a slower path walk hid the replacement of a directory. The path now always starts at the root. For a
process in a directory that another client has renamed, that is the old path, as `getcwd` gives it. The worst case is then a refusal that a read clears.

The name came from the node, because an `open` request has none. In 1 of 700 simulated seeds, a rename on the same mount fell between a lookup and its `open`.
The read counted for the new name, and a stale save under the old one succeeded. The name is now that of the opening thread's last lookup.

## A second backup inside the first

The promise check lost two acknowledged saves in 211,000 operations. Its history fits this order. A mount renamed `f` to `f~`, and was paused. Two others saved `f`, and one
of them then renamed it to `f~` too. The first mount resumed and created `f` unchecked, because it had removed the name itself.

A saver's own backup rename no longer skips the check, which finds that the base was replaced. [Two cases remain](../docs/mount-rules.md). Both would need the
directory to remember the last entry of a missing name, so that the creation can be conditional on it.
