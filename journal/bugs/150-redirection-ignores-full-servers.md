# `command > f` exited with 0 if the servers filled meanwhile

**Found by.** A model tester of the documented limits.

**Symptom.** The shell exited with 0, and `f` was empty. The old contents were in `.versions`, and the output in the recovery directory.

**Cause.** The shell's `close` of a duplicate commits the truncation. The later writes were buffered, and failed only at the `close` of an exiting process, whose result nobody gets.

**Fix.** A descriptor that its opener has closed before any read or write buffers only while a write quorum of the file's servers has 4 GiB free on each, by answers of the last 5 s.
Otherwise each write is committed in its call, which gets the `ENOSPC`. That covers new files too. In an outage the write stays buffered and succeeds, as before.

| `dd > f`, on ten local servers of a loaded machine | Buffered | Committed in each call |
|---|---|---|
| 512 writes of 4 KiB | 0.06 to 0.07 s | 1.2 to 1.4 s |
| 32 writes of 1 MiB | 0.26 s | 0.28 s |

**Options.** Committing always would give every redirection the second column, on any grid. It would add only the cases below. Committing the first write of each second would miss an output that itself fills the servers, as the tester's did.
Reserving space on the servers needs a change of the protocol.

**What remains.** The servers reserve nothing. The last buffered output is still dropped unreported if they lose about 4 GiB each within 5 s and the time to its commit, if they fill during an outage, or if liars complete the quorum with space.
A write of over 1 MiB that fits in part returns a short count, as on ext4. A program that ignores that, as `python -u` does, still exits with 0.

**Cost.** A redirection waits for one round of status requests every 5 s. With under 4 GiB free it has the second column, and a write of over 1 MiB is committed in parts, as an `O_SYNC` one is.

**Tests.** `redirections.rs`, and the expected failure `redirection_gets_the_error_of_servers_that_fill_meanwhile`, whose disks lose 1 TiB at once.
