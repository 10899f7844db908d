# `command > f` exited with 0 if the servers filled meanwhile

**Found by.** A model tester of the documented limits.

**Symptom.** The shell exited with 0, and `f` was empty. The old contents were in `.versions`, and the output in the recovery directory.

**Cause.** The shell's `close` of a duplicate commits the truncation. The later writes were buffered, and failed only at the `close` of an exiting process, whose result nobody gets.

**Fix.** Before it buffers a write through a descriptor that its opener has closed before any read or write, the mount checks the free space that the file's servers report.
The write fails with `ENOSPC` if a write quorum answers, but none has space for twice its share of the mount's buffered data. That covers new files too. In an outage the write stays buffered and succeeds, as before.
The check commits and drops nothing, so a wrong estimate gives an early error, or the old symptom.

A first fix committed each request in its call while the servers had under 4 GiB free. Linux marks no request as the last of its call, so that [tore a large write](66-large-writes-tear.md).
Exempting requests of over 1,020 KiB would still have torn a `writev`.

| `dd > f`, on ten local servers of a loaded machine | Buffered | Committed in each call |
|---|---|---|
| 512 writes of 4 KiB | 0.06 to 0.07 s | 1.2 to 1.4 s |
| 32 writes of 1 MiB | 0.26 s | 0.28 s |

**Options.** Committing always would give every redirection the second column, and tear its large writes. Committing the first write of each second would miss an output that itself fills the servers, as the tester's did.
Reserving space on the servers needs a change of the protocol.

**What remains.** The servers reserve nothing. The last buffered output is still dropped unreported if other clients take its space before its commit, if the servers fill during an outage, or if liars complete the quorum with space.
The estimate omits the part of a write that waits on the local disk.
A write of over 1 MiB that fits in part returns a short count, as on ext4. A program that ignores that, as `python -u` does, still exits with 0.

**Cost.** A redirection waits for one round of status requests every 5 s. With under 4 GiB free it waits for one or two in each request, and can be refused although the output would just fit.

**Tests.** `redirections.rs`, and the expected failure `redirection_gets_the_error_of_servers_that_fill_meanwhile`, whose disks lose 1 TiB at once.
