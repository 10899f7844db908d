# Repair: what a manager believes, remembers and moves

## The problem

A manager must track a million files on 1,000 untrusted servers with no durable state, and no lie may
evict an honest server, hide a file, exhaust its memory or keep it moving data.

## Decisions

The alternatives below were rejected by reasoning; only the chosen designs were built.

**Inventory: a streaming merge.** Listings are sorted by file, so the scan keeps about one page for
each server, a queue of 16,384 files and a sample of 4,096. A table of all files would hold about
1 KB of placement for each. The cost is that every scan checks every signature again. Any server can
sign placements with keys of its own, so a listing earns further pages only with files that three
servers confirm.

**Listings race with writes.** They are read at different times, so a busy file always seems to have
stale shares. The scan inspects such a file again, and compares each share with the version that was
known before the inspection began.

**Managers find each other through servers.** They have no listener that another manager could trust,
and a configured list would not say who is alive. Signed announcements on nine servers need a
majority, since one liar could otherwise replay a dead manager's and orphan its files. They also carry
quarantines to other managers and to `truckee status`.

**Load comes from placements.** A server that always claimed to be empty would attract moves without
end. The size of a share is the (f + 1)-th highest that its members report, and capacity is the roster's
weight. Free space is believed only for the server's own room. A file's size could not serve, because
a sparse 1 TiB file would never fit anywhere, so listings now include each share's disk space.

**Rot or lie.** A threshold on the failure rate would evict a server after one burst of rot. The audit
instead repeats the same segment: rot heals and stays healed, and a lie either persists or returns.

**W sound shares stay in every move.** Replacing six draining holders at once would leave the new
placement without a quorum if its targets died.

**A backlog starts over two minutes.** At 200 starts a second, every server rebuilt at once. A fixed lower
rate would take days for a million files, so the rate is the backlog divided by `--repair-window`. Only
a planned move is charged, because each scan also queues files that turn out to need none. This helps
when the copies are shorter than the window. A repair of hours keeps the servers busy regardless, and
only `move_rate` limits its cost. [The counts](scale.md) are from simulation.

**Audits grow with the grid, and an investigation outlasts evasion.** With one audit a second, each of
600 servers was checked once a minute. An investigation also ended as soon as its suspect claimed to be
behind, so a server with varied lies survived 190 s among 40. And the wait for a withheld reply outlasted
the version under audit on a busy file, so the audit now inspects again without the silent members.

**Rebalancing is for space.** On a nearly empty grid of 150 servers it made 846 moves beside 346 needed
ones, and had not settled after ten minutes. It now leaves servers below 20% alone, and never moves small
shares to offset a large one, which evens out bytes by making requests uneven. The cost is that a new rack
in a nearly empty grid receives only new files.

**Quarantines survive in the relays.** New audits cannot rebuild one, because the server no longer holds a
share. A state file would tie the manager to a machine. Instead, a relay answers an announcement with the
one that it replaces, however old.

## Changes outside the manager

- A retired share refused to become a target until it was released, and it is released only when its
  successor holds the data. If that successor died and the retired server was the only spare, the file
  stayed degraded. `PrepareTarget` now replaces a retired share.
- A placement that named a server which the roster omits was invalid, so with two such members and one
  spare server nothing could move. Managers' placements may now keep such a member.
- Pinning a version failed with `Unavailable` if the file moved during the round. The randomized
  simulation found it (managed seed 166). The round now restarts on the new placement.

## What went wrong

- The manager sent the current placement to every non-member with a copy, abandoned targets included.
  That renewed their idle timers, so they never expired while a manager ran. Only holders of an older
  epoch get it now.
- Deleted files were not repaired at first. In 4 of 1,200 seeds a deleted file then lost its quorum, and
  clients got `Unavailable` instead of `Deleted`. Their final roots now move too, at the lowest priority,
  and all 1,200 seeds pass.
- In managed seed 114, two wiped holders were refilled in place, and two liars voted for that placement
  and then stalled the handover. When one of them lost its state, fewer than W shares of the previous epoch
  remained, and the recovery named only members of the new epoch as missing. It now also names those of
  the previous epoch. The operator must then mark a refilled server lost although it works. Treating a
  share that was replaced in place as lost would avoid that, but it changes the quorum rule, and has
  not been model-checked.
- A server that answered only now and then became a target right after its own share had moved away as
  dead. A missed probe now makes a server a later choice for ten minutes.
- Three managers that rebalance at once see only their own moves. Each multiplies its own by the number
  of managers; they converge with 119 moves where one manager needs 80.

## Measurements

`cargo bench -p truckee-manager --bench scan` scans 1,000 synthetic servers and a million files, with
two of 50 racks down. It ran once, on a 32-core AMD EPYC machine under a load average of about 190,
which inflates the elapsed time. The servers run in the same process, without TLS.

| Measure | Result |
|---|---|
| Elapsed time | 385 s |
| CPU time of the scan, without decoding | 140 s |
| Listings received | 6.7 GiB |
| Peak memory, including the synthetic servers' ends of the connections | 519 MiB |

In the simulator, rebuilding two shares of a 12 MiB 3-of-10 file puts 3.24 bytes on the network for
each byte rebuilt, probes and audits included. After an eleventh rack joins 20 servers, 80 moves
bring every disk to within 4% of the mean, where 73 is the minimum; three managers make 119 moves.
`cargo nextest run -p truckee-manager --no-capture` prints the ratio and the move counts.
