# Scheduling repair

## Why 277 s finished one move of 70

With two racks silent on 40 machines, every target was busy, and so copied at a quarter of 8 MiB/s. A share of a 1 GiB file
is about 375 MiB, or 190 s at that rate, and a target divided the rate among its two or so moves. That arithmetic explains the
result without any stall. One file had no spare voter, and it ran at the same rate as the rest. Catch-up had the opposite fault: no limit at all.

Healing 282 TB on 570 servers in a day needs 5.5 MiB/s on every one. The 512 slots of a manager kept only half of them busy.

## The pacer

| Option | Verdict |
|---|---|
| A fixed rate | Too slow on an idle grid, and arbitrary on a busy one |
| A share of the disk's time alone | A copy receives three times what it writes, and hashes ten times. The disk is not its main cost |
| Fetches in flight for a quarter of the time, [later an eighth](repair-tail.md) | Chosen. A fetch's duration includes the sources' queues, the network and the decoding |

At a 5 ms round trip that rule alone gives under 5 MiB/s, so the pauses shrink to keep 7 MiB/s. Below that floor, healing
within a day wins over the clients' latency.

One catch-up in simulated time, with a round trip of 4 to 6 ms and no cost for CPU:

| Server | MiB/s |
|---|---|
| Idle | 83 |
| Busy | 7.2 |
| Busy, and the file has no spare voter | 53 |

The copying server counts the spare voters itself. A flag from the manager would not cover catch-up, nor a move that becomes
urgent after it has started. Moves, catch-ups and urgent copies have separate slots, because a move can hold one for hours.

## Disk reads

With the pacer, 40 machines healed two racks in 150 s at the studio's load, but edit p99 was 23 ms against 13.3 ms when healthy.
Servers read 5 times the rebuilt bytes at the peak, and 10 to 20 times while targets copied what had been edited meanwhile.

The walk descended to the leaves. A store keeps hashes only down to groups of 16 segments, so the source, and the target for its
comparison, read and hashed each group's records: up to 12 MB for one request. A large copy now stops at the groups, fetches each that
differs, and learns its holes from the reply. Bytes that all ten simulated disks read for each plaintext byte of a changed group:

| Missed | To the leaves | To the groups | The k sources' records |
|---|---|---|---|
| A whole file of 64 MiB | 2.26 | 1.13 | 1.125 |
| 256 edits of 40 KiB | 5.35 | 1.23 | 1.125 |

The cost is the unchanged segments of those groups on the network, up to 16 times for 4 KiB edits. So up to 64 groups are still
compared by leaf.

## CPU

In a profile of one catch-up, the field library took 16% of the target's time, and 7% went into constants that it computes at each
call. Coding a batch of 16 segments with one call, directly from the k sources, left about 7%. The machine was too busy to show
that in the total. Hashing is the largest cost, at a fifth. Checking only the rebuilt segment hash would save 3 of its 14 blocks,
and was not tried.
