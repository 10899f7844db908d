# Servers on old disks

## Problem

Release 0.1.0 let a restarted share vote after any R - 1 answers. On real processes, three servers that had missed a write
and three restored from copies vouched for each other and served the old version. With four restored, one version was
acknowledged twice, and later reads returned either root. No server lied. docs/rollbacks.md describes the result.

## The rule

| Option | Verdict |
|---|---|
| R synced peers | Tolerates f liars and any rollbacks, but a grid that loses all power never starts |
| R - 1 synced peers, or else all members | A restart without two racks does not serve |
| R - 1 synced peers, or else all outside two racks | On ten racks it raises the old disks needed for a stale read from 3 to 5. But on real processes it refused writes with 4 synced, 3 restarted and 3 stopped servers, which 0.1.0 served |
| The same, or W answers with over N - W synced | Chosen. Those synced shares meet every write quorum, so honest old disks still cannot vouch for each other. The price: 1 liar with 3 undetected old disks can |

On four racks, two racks hold six shares, and three old disks plus one server that missed the write are all that remain. No
message can tell that from a power loss. A file copy does differ locally, though: the log file has a new creation time. So
the server records that time, and a copied disk counts only once no member is silent. Treating a copy like a proven rollback
was rejected, because moving a whole stopped grid to new disks would then need an override.

## What the model added

The first plan adopted only ballots and roots, as 0.1.0 did. Writing down what a rolled-back acceptor forgets gave four more
rules, and each is a mutation that the model catches:

| Omission | Broken property |
|---|---|
| The peers' unfinished proposal | Two roots for one version |
| The peers' accepted placement | Two placements for one epoch |
| The rule in a handover | Stale read in the new epoch |
| A sync after a repeated handover | Stale read: the former members do not know the new epoch's writes |

The model forbids a rollback while a round in progress counts that server's reply. Closing that gap needs every reply to
carry the boots that its server knows of, and every quorum to discard outdated ones. That taxes each edit for a fault that
must fit a restore and a sync into one round, so it stays a stated limit.

## Wrong guesses

- **A rolled-back share must cover R others, always.** 9 of 250 old-disk seeds never healed. Their symptoms
  fit two causes: a dead writer's proposal on too few shares to fetch, and a file with too few intact shares. Once every
  member has answered, the rule now skips a proposal with fewer than k holders, as the takeover does, and counts up to f
  rolled-back shares, which 0.1.0 tolerated.
- **f + 1 old disks are always tolerated.** 3 of 1,000 seeds returned stale data or forked. All used 1-of-6, where two racks
  and two old disks are the whole write quorum: the undetectable case. The old-disk seeds now leave that encoding out.
- **The log's end after replay is its last durable position.** It was not: once checkpoints had released every batch, replay
  restarted from the position of the previous open, and the gap of 2^32 hid that. Every plain restart of an idle server
  looked like a rollback. The superblock now advances that field at each release.
- **A witness keeps the highest position.** Each start skips 2^32, so a rolled-back server overtakes its lost positions at
  once, and a boot counter overtakes them after a few restarts. Positions now name a random boot, the server keeps where each
  boot ended, and a witness replaces a position only by compare-and-swap.

## Simulation

| Seeds | Count | Failures |
|---|---|---|
| Plain | 5,000 | 0 |
| Managed | 1,700 | 1: a write was refused for space 0.5 s after full disks were freed. No disk was rolled back |
| Old disks | 1,500 | 0 |
| Managed with old disks | 800 | 2, both at stated limits |

In the first of those two, a writer signed a root and died. Four of its seven acceptors were rolled back, and a later writer
reused the version. No client had seen the first root. In the second, three servers missed two moves and four were rolled
back to before them, which left fewer than R voters. Neither history had a wrong answer. Neither is fixed.

Old-disk seed 1406 later signed two roots for one version, just after one-round writes arrived, so unsynced roots were suspected.
Its trace shows the first case again, with a classic proposal. Seven shares accepted, the root reached one, and the writer died
unacknowledged. Four acceptors were rolled back and two were down, so the next writer's eight servers included one holder.

Seed 218 lost an acknowledged fast write of a 2-of-7 file. Its writer died 1 ms after the acknowledgement, before the root left. Of its
five holders, two were rolled back undetected and two were down, so one answered and k is 2. That is the second row of the limits in
docs/rollbacks.md, and a price of one-round writes: a classic write would have left its root on that holder. The running servers cannot
tell this state from a power loss during an unfinished write without two racks, in which they must serve. The fault was planned on the premise that
one running holder suffices. It now leaves k running if none has the root of an acknowledged fast version. That narrows the workload and
changes no check. A failed fetch can still hide such a write while k holders run.

## Cost

Exchanging positions among 600 servers once a second would take 359,400 requests a second. Nine witnesses in rotation take
600, and nine connections a server. A witness on a busy grid rewrites one small file every 5 s. A reader asks for a root that
it already has once a second for each open file, since always asking would add about 2 KB to every read.

## Forks

A fork is kept in memory only. The shares keep their roots, so each sync finds it again, and no stored format changes. An
automatic choice of the branch with more holders was rejected: both branches may hold acknowledged writes.

A review had reported that a liar can plant history roots with bad signatures, because a fetch verifies only the first
signature. It cannot: each root names its parent by a digest that covers the parent's signature. A scenario test with eight
such liars passed without any change, and stays to pin that.
