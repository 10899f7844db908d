# What a server spends on an edit, a read and a small file

`scripts/benchmark-server` ran `6236483` and the new build alternately, three times each, with ten servers on an idle machine of 32 vCPUs. Each job took 4 s,
on 256 files of 2 MiB, so all data was cached and no run reached a steady state of checkpoints. The vCPUs waited for their host for 3 to 15 s in the old
build's runs, and 14 to 65 s in the new one's.

## Context switches of a lone edit

Each commit handed the write of `log-end` to a thread. The floor is 20 switches on ten servers: one for the request and one for its completion.

| Option | Verdict |
|---|---|
| Write it on the event loop unless the stamp is due | Kept. The writes and their order are unchanged, so rollback detection is too |
| Also replace the stamp only at the 100 ms sync | Rejected: only witnesses would detect a restore that loses 100 ms of writes instead of 20 |
| Submit the write to io_uring | Not tried. ext4 hands a buffered write to a kernel worker, which is a thread again |

A buffered write can wait for the journal. After one has taken over 0.5 ms, they take a thread for 500 times as long.

| | Before | After |
|---|---|---|
| Switches | 53.9; 53.4; 53.1 | 25.3; 26.0; 28.3 |
| Server CPU, us | 2,751; 2,724; 2,649 | 2,370; 2,616; 2,401 |
| Edits a second | 796; 823; 848 | 857; 756; 823 |

The target was 25. An edit after a pause of 20 ms gains nothing, because it replaces the stamp.

## Pins

Each pin was a log entry with its own sync, and a row in the share's header, which limited a share to 1,024.

| Option | Verdict |
|---|---|
| Log each pin without starting a commit | The flush after a second and the next checkpoint still write, and 5,000 rows make a header of 370 kB |
| Keep pins only in memory | A restart of the servers would end every long read of a replaced version |
| Readers in memory, and one logged pin for each version, written when the share changes or after a second | Kept |

A shorter pin writes nothing, and 5,000 pins make one commit. A restart forgets who holds a pin, so it keeps the version for the whole minute even if its readers leave.
Leases only got a higher limit. A renewal [still visits each grant](bugs/new-renewals-saturate-servers.md), so 5,000 holders take about 44% of a core (computed).

## Ten device writes for each edit: not reduced

They are one slot written in place on each server. A checkpoint could join neighbouring writes by rewriting the slots between them. Computed for 7,500 uniform 4 KiB edits in a checkpoint:

| Longest gap | Writes for each edit, on 2 GiB of files | Bytes written, over today's | Writes on a 9 TB server |
|---|---|---|---|
| None | 9.8 | 1 | 10 |
| 24 KiB | 7.8 | 2.6 | 10 |
| 64 KiB | 5.4 | 9.5 | 10 |

That helps only a small benchmark, so it was not built. Fewer writes on real data need slots that move, as in a log-structured store: a location for each slot instead of each group,
and a cleaner. That is a new format.

## A light client beside another credential's writes

Nothing was changed for this. The light client makes 200 edits of 4 KiB a second, and the other credential keeps 64 or 128 writes in flight. Edit p99 in ms, on one shared disk:

| Beside | Before | After |
|---|---|---|
| Nothing | 3.0; 3.7; 3.3 | 3.0; 4.3; 3.3 |
| 1 MiB writes, 223 to 252 MiB/s | 6.7; 6.3; 6.0 | 6.0; 6.0; 6.5 |
| 256 KiB writes, one run | 6.3 | 6.0 |
| 4 KiB writes, 21,000 a second, one run | 11.4 | 12.2 |

Large writes stay within the target of three times, and small ones take four. **An earlier 236 ms did not recur, and its cause is unknown.** These runs are too short, and their files too small,
for the [punches](commit-isolation.md#punching) that caused such tails before. Try `--seconds 60 --file-size 64MiB` next.

## The space of a deleted file: not reduced

After 2,000 files of 1,000 bytes were created and purged in eight directories, one server held 5.7 kB for each:

| Part | Bytes | Option |
|---|---|---|
| The header, with the placement, ballots and last roots | 2,560, of which 2,286 are used | Deflate leaves 1,400, so 1,536 on disk |
| The index | 170 | |
| History blocks, which only the directories have | About 2,100 | They end at 16,384 versions of a directory |
| Freed blocks that await reuse | About 800 | |

The target is 200 bytes on each server, which is less than one signed root. So no packing reaches it, and the share must expire. That is a protocol change: clients, intents and snapshots
tell a deleted file from an unavailable one by that root, and a server that returns with an old disk would bring back a lone share that looks like a lost file.

## Where the CPU goes in 79028ca

`perf` with call graphs, on the development profile, ten servers and a busy machine. The first column is of ext4, and the others of closed loops on tmpfs. Cells are percent of a server.

| | The mix at 125 a second for each server | The mix | 4 KiB reads | 1 MiB reads |
|---|---|---|---|---|
| `sendto`, `recvfrom` and `epoll_wait` | 16 | 13 | 29 | 25 |
| TLS records | 4 | 4 | 6 | 14 |
| Finding and copying a reply's records and proof | 6 | 9 | 17 | 37 |
| Accepting a proposal; applying its root | 6; 6 | 7; 5 | | |
| Group commit and its submission | 16 | 10 | | |

No part is large enough to halve the cost. A 1 MiB read costs the client about as much as the servers: receiving 24%, hashing 24%, the generator's check 17%, decrypting 14% and interpolating 11%.

Transparent huge pages ran again beside a plain grid (`MIMALLOC_ALLOW_THP=1`), in four pairs. The event loops took 0 to 4% less, whole servers 1% less to 10% more, and resident memory rose by up to 13%. They stay off.

Not tried, with each one's part of the profile: resolving a group's inherited slots once instead of for each slot (5% of a 1 MiB read), looking a share up once for each request
(3% of a 4 KiB read), encoding a batch directly into its aligned buffer (1.4% of the mix), and keeping the GFNI constants between segments (3% of the client's 1 MiB read).
