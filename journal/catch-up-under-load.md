# Saturation that turned into an endless catch-up

## Problem

A closed loop on 40 machines reached 25,000 operations a second, with an edit p99 of 762 ms. An earlier build had reached 39,000 and 54 ms. A quarter of the
servers were rebuilding 20 MiB/s each, although nothing had failed. Four times the studio's load then collapsed too, and at the plain load
some servers were still catching up minutes later. No test on one machine had shown any of it.

## Causes

We read these from the servers' counters and logs, and fixed them together, so none has a figure by itself.

| Cause | Evidence | Change |
|---|---|---|
| A loaded client merges its edits. Over 132 KiB, the proposal counted as a bulk write and got the [greedy writer's pauses](flow-control.md), which made the next one larger | Servers lagged at 60% of a core | A proposal of short runs is a small write, whatever its total |
| A lagging server learns a newer root from a peer, and copies versions whose proposals are still in its queue | Copies failed because the applied version had advanced | The copy stops at that point, and waits while the share advances by itself |
| An edit dirties about 36 KB of whole groups, so 250 edits a second exceed the paced 7 MiB/s. A server's shares took turns, and none finished | Steady rebuilding at 5 to 10 MiB/s | A share keeps its turn until it is current. Each pass of a catch-up after the second may go twice as fast |

An unpaced catch-up would also finish, but that is what took edit p99 to 144 ms after uploads. Comparing by leaf would copy less, but [reads more](repair-scheduling.md#disk-reads).

## Result

The same machines, one run each:

| Load | Before: rate, edit / read p99 | After |
|---|---|---|
| Closed loop | 25,100 a second, 762 / 110 ms | 38,200, 61 / 45 ms, nothing rebuilt |
| Four times the studio's load, capped disks | 16,200, 13.9 / 4.7 s, with refusals | All 20,000, 76 / 38 ms |
| Twelve times, capped | 12,500 | 28,000 |

Twelve times the load still left about 20 of 50 files with a lagging share. At the plain load afterwards, edit p99 fell from 188 to 21 ms in 25 s, and all were
current soon after the load stopped.

Three shares that never finished [blocked the others](bugs/new-endless-catch-ups-block-others.md). One weakness remains: a greedy writer of
small scattered edits now gets no pauses; only its credential's window holds it back.
