# Transactions over several files

## The problem

Release 0.1.0 published a change in one file, checked a condition in another, and undid the change if the check failed.
Other clients acted on the published state meanwhile. Runs through real mounts, on a loaded machine:

| Workload | 0.1.0 | Transactions |
|---|---|---|
| 400 saves by rename, each racing fsynced appends | 126 lost a line, 110 refused saves were read, 78 times the name was missing | 0, 0, 0 |
| 300 times `rmdir` racing two creations | 21 of 540 fsynced files missing | 0 of 316 |
| 40 paused moves, and a rename through another root | 10 with two winners and a listed file deleted | 0 |
| Killed moves | Two names after 49 and after 13 kills | Never in 600 kills |

In the first row the append won all 400 races afterwards, because a save now takes longer. With the appends delayed by
up to 450 ms, the save won 133 of 150, and still nothing was lost.

## Where the decision lives

Every writer of a participant must be able to abort, every reader must be able to read the outcome, and neither may gain
access to another participant. Only the last option was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| In the destination, as in 0.1.0 | The source's writers need the destination's capability, or a shared root |
| In the replaced file or removed directory | About half the round trips. But a restore, or any program that sets metadata, erases the outcome while an intent may still refer to it. It also cannot serve a move |
| One long-lived record for each client | Writers of one project could abort or commit that client's transactions in another |
| One file for each transaction, deleted after the last intent | After a crash, nobody can reach all participants, so nobody may delete it |
| One file for each transaction, whose deletion is the decision | Chosen |

Servers already keep and repair a deleted file's final root, and a root has encrypted metadata. So one write decides and
frees the record, and the outcome is permanent. Each intent can then be resolved alone, with no list of participants.
My first version encoded the outcome in the final version's number. A reclaimer that deletes a stray record would then
have committed it. With the outcome in the metadata, every plain deletion is an abort.

A record needs a version before any intent names it. Servers discard a file without one after an hour, and a failed
search cannot be told from an outage.

## Where intents live

An intent replaces one B+tree record and holds both values. A lookup therefore reads no extra page, and one closure
serves both as a one-version change and as the preparation of a transaction. A reader that finds a transaction committed
reads the directory again, because the commit may be later than the version that it has.

A regular file has only its metadata: 128 bytes, of which attributes take up to 65. A sealed write secret takes 64, one
too many. So the record's key derives from the file's write key and a 16-byte id.

Data cannot wait in an intent. For `put` to a path, the edit itself is the decision, and the only intent locks the entry.

Every replacement marks the replaced file, even without a version precondition; otherwise another mount's open
descriptor would keep writing to the trash. A plain unlink does not, since `rm -r` would take 14 round trips for each file instead of 2.

## Costs

Round trips in the simulation, with a cached directory:

| Change | 0.1.0 | Now |
|---|---|---|
| Unlink; rename to a free name in one directory | 2; 3 | 2; 3 |
| Create, in a series | 4 | 6 |
| Rename across directories | 9 | 14 |
| Rename that replaces a file; `rmdir` | Not counted | 14; 15 |

Five of the 14 create the record: allocation, its own creation record, and version 1. Keeping a spare record, and
recording the next file of a series together with the previous name, would save most of the increase. I left both out
because every process would then leave a record behind for a reclaimer to wait on. Participants are prepared in the order
of their ids, not in parallel, which rules out deadlock.

## Contention

A creation now takes two directory versions. 150 processes made 300 files in one directory, at load averages of 50 to 170:

| Code | Succeeded |
|---|---|
| 0.1.0: backoff of up to 200 ms | 179 |
| A window that starts at one attempt's duration and doubles to 8 s | 148; then 300 and 299 after a rebase |
| A window of up to 20 s, and a retry after a timeout if the directory has advanced | 300 and 300 |

I took the doubling window for the fix, since the simulation with 150 clients passed. It charges nothing for CPU time.
With real processes a writer could spend its whole timeout losing ballots, and then reported that ten healthy servers
had not answered. I did not capture the messages of the run with 148, which shared the machine with four other grids of mine.

## Trash

Sizes are read when the trash is listed, so an unlink stays one version. A bottom-up removal is recognized by its times.
A process id would be exact for `rm -r`, but wrong for `find -exec rm` or `rm -r d/*; rmdir d`, and restoring too
much is harmless. Links did not go to the trash, so a restored tree lacked them. They do now, which adds one page to their removal.

That change made the fuzzer's test of directory pages fail in some runs. Its corpus lost its free pages, so only 0 or 1 of 60
mutations stayed valid, and stored times made the corpus differ between runs. The fixture now has a fixed clock and free pages again.
