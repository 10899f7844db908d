# The sync rule, and the wait after an unclean stop

## The problem

Simulation seed 114002522 lost an acknowledged write, and [real processes did too](bugs/72-old-disks-lose-a-rootless-write.md). The old rule had six limits, each argued as
"the outage needs fewer faults than the loss, so serve". That argument holds only if a stale answer is as acceptable as a wait.

## Options

| Option | Result |
|---|---|
| **Count T = min(W, N - L) unsuspected shares, and skip a proposal only if enough of them lack it** | Chosen. One bound, T + W - N, replaces six limits |
| Acknowledge at nine acceptances, or else after confirmations | Argued only. Edits wait for the ninth server, and take two rounds with two down. It fixes neither [bug 73](bugs/73-old-and-wiped-disks-hide-a-write.md) nor a failed fetch |
| Always wait for all members for a minute after an unclean stop | It delays every restart without two racks. A narrower form is below |

The fewest liars and undetected old disks that let one share vote without a write, from the enumeration in `sync_bound.rs`:

| | 10 racks | 5 racks | 4 racks | 2-of-7 |
|---|---|---|---|---|
| Old rule, durable root | 3 | 3 | 3 | 2 |
| Old rule, no root and a failed fetch | 1 | 1 | 1 | 1 |
| New rule, either | 4 | 4 | 3 | 3 |

The cost is two waiting states. In the model's `restarts` family, where three servers are always silent, 41 of 1,500 seeds reached the first.

## The wait

A power loss is correlated, so four or five disks with volatile caches can drop the same write. Its intact copies are then on servers that boot late.

| Attempt | Result |
|---|---|
| Wait before skipping a proposal that a report shows | Not enough. With five old disks, the first seven servers show no proposal at all |
| Also wait while over L members are silent, and at least k | Covers five. Two racks down on ten racks hold fewer than k copies, so waiting for them gains nothing |
| Count those silent members | Below ten racks it never applied, since T = N - L allows at most L. On five racks, four old disks and four late servers gave a stale read in 3 of 3 runs. The wait now counts their racks |
| End the wait once every member has answered | Wrong. In model seed 5028 of `volatile-caches`, all ten answered, a fetch timed out, and six non-holders allowed the skip. The wait now repeats the fetch |
| Wait for any uncovered proposal with k holders | 2 of 3,000 simulation seeds stalled for the minute. R synced peers let the share vote without adopting, so no attempt could end the wait. That case is exempt now |

Over N - W members that stayed up without the write disprove it, so ordinary restarts of a few servers never wait. A `clean-stop` file names the last boot that ended cleanly.
A share that last synced in any other boot waits, so a quick clean restart does not erase an unclean one.

Eight of ten real servers accepted a write, some ext4 images lost it, and three intact holders started 2 s late:

| Old disks | Stale reads before | With the rule and the wait |
|---|---|---|
| 3 | 9 of 10 | 0 of 4 |
| 4 | 1 of 1 with the rule alone | 0 of 4 |
| 5 | Not run | 0 of 4 |

**Cost.** After an unclean restart with three of ten servers silent, a file serves after 60 s in the simulation, instead of within a client's timeout. With two racks silent, only
a file with an unfinished proposal that cannot be fetched waits. So does one whose holders withhold or have damaged its blocks. A clean stop writes one more small file.

**Not covered.** Below ten racks, two racks can hold k copies that no report shows. Waiting there would delay every restart without two racks, so only the bound applies.
The wait uses a clock, but an early timeout only falls back to that bound.

## What the tests had hidden

The planner stopped N - W servers before a rollback, which forced confirmations, and it kept k holders running. It now also stops only N - F, and takes up to three holders down.
The wait outlasts most simulated faults and would hide errors of the rule, so even old-disk seeds and the rule's scenarios run without it.
