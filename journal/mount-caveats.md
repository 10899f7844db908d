# Removing the caveats of mounts and directories

A review of the documentation found seven caveats that excused a wrong result or a leak. Only the chosen designs were built.

## Split calls without the right to trace

`/proc/PID/syscall` needs ptrace attach rights, which most distributions deny an ordinary user. `/proc/PID/task/TID/io` needs only read rights.
Its `syscr` and `syscw` advance when a call returns, and `fuse_direct_write_iter` adds the call's whole length to `write_bytes` before the first request.

| Option | Verdict |
|---|---|
| Reply short to end the call | The program sends the rest as a new call, so the record is still torn |
| Treat every contiguous request as a continuation | Separate reads go stale, and a sequential writer never commits |
| Take the growth of `write_bytes` as the length | It includes writes to other files. An overestimate lets an `O_SYNC` write return before it is durable |
| Equal counters identify a call; their growth only bounds its length | Chosen |

Asynchronous reads change no counter, so two of them look like one `readv`. The old version would be stale for the first and the
new one mixed for the second. `EINTR` is right for both, since the kernel turns it into a short count within a call.

The counters also closed a hole for root: a request as long as the previous whole call was not inspected, and counted as whole.
The price is one `pread` of `/proc` for each request of 256 bytes or more. It has not been timed.

## The others

| Caveat | Rejected | Chosen |
|---|---|---|
| Reading a header renewed a stale base | Require as many bytes as the previous read: SQLite reads 8 bytes of a persistent journal and later 1, and would be refused | Only the base of a wholly read file needs a whole read. After one refusal any read counts, so no program is locked out |
| `SEEK_END` lost its reply to another thread's older one | Invalidate before each reply: that discards the seek's reply too | A notification raises the size, if no larger one can be in the kernel. A lock discards replies from before a truncation |
| An aborted move left the file's keys in its destination | Write the entry after the decision: a reader of the destination could not finish a dead mover's work | The entry is sealed with a key that the commit publishes |
| An upload followed a renamed ancestor | Lock every entry on the path: all uploads below one top directory would take turns | Look the path up again under the entry's lock |
| A killed `rm -r` left subdirectories open until their purge | Check all ancestors at each creation: more messages for every file, and a second root has no ancestors | The removal schedules its own completion first |
| A command that was killed after its commit left an unreachable file | Delete it later: a kill just after the output would destroy a file that is in use. Print first: a failed command would print a capability | The capability is saved locally from before the commit until after the output |

## Found while checking these

| Symptom | Cause | Fix |
|---|---|---|
| On a loaded machine, `sendfile` padded 4 of 451 copies by one thread, each to a multiple of 128 KiB | The empty reply to a later readahead overtook the short one, despite a wait of a few milliseconds | That readahead fails, which changes no size. 0 of 1,368 copies by one process and 0 of 4,618 by four were then wrong |
| A simulation seed left a file without an owner | The collector's claim lost to the creator's last renewal, and the directory left the schedule | The collector lists the records again |
| Another seed refused a move with `ESTALE` | The cycle check read a former parent that had been purged | That counts as a stale path |
| `close` of a rewrite with 2,990 ranges timed out on a busy disk | Probably the final sync, whose timeout ignored the number of ranges. The step was not traced | 15 ms more for each range |
