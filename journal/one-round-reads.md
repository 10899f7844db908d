# Reads under one-round writes

## The problem

Once a writer acknowledges at eight acceptances, a root no longer marks the newest acknowledged version. A reader that
meets a proposal must exclude it, show that it does not matter, or wait for its root. Beside a busy writer there is always
such a proposal, so a naive reader pays a second round on every read.

Separately, 0.1.0 let one task at a time write a root back. With two of five racks silent each write-back waited a second
for a quorum that could not come, and 14 of 50 concurrent reads timed out in the queue. The lock is gone: a waiter now
wakes when any task has made the root readable.

## Method

`busy_reads.rs` in the test kit's scenarios, on a simulated network with a round trip of 11 ms: 4 KiB reads at random
offsets of a 4 MiB file for 2 s. Round trips are the mean latency over that of an idle file. Each variant was switched by
itself. The figures are simulated time and counts, so they repeat exactly.

## Another client's edits, 1,000 a second

| Reader | Round trips |
|---|---|
| Needs the version (`File::read`, and so the mount and HTTP) | 1.79 |
| Needs only the bytes (`File::read_bytes`, and so NBD) | 1.02 |

A version number cannot be had for less. The proposal may have been acknowledged before the read began, and no server knows
until the writer's next message arrives. Holding the first reply until then would cost about half a round trip, not none.
The second round asks one share, not ten, and its blocks are not fetched again: they verify against the parent's tree when
the proposal leaves the range alone.

A round that ignores a proposal is fresh only for its own range, so other reads cannot share it. `read_bytes` therefore
shares rounds as usual until it has seen a foreign proposal, and runs its own for a second after that.

We do not return a proposal on seeing eight acceptances. It would save a second after a writer's death, but needs a version
with no root, which pins and history cannot name. Leaving it out has a larger benefit: only the writer can then make its own
decision visible, so its own reads ignore its proposal in flight. They take 1.01 round trips at any edit rate.

## Fewer packets: one client, 400 reads

| Change | 10 edits a second: requests, kB received, round trips a read | 1,000 edits a second |
|---|---|---|
| None | 2,630; 3,275; 1.02 | 3,911; 6,082; 1.01 |
| The root goes ahead of the next read | 2,625; 3,255; 1.01 | The same |
| One proof for a read in place of three | 2,625; 2,487; 1.01 | 3,911; 5,314; 1.01 |
| The next proposal's replies are the freshness round | 2,610; 2,477; 1.01 | 2,915; 4,463; 1.47 |

- **The carried root** gains little, because few reads start within the 2 ms before the root's timer fires. It stays, since
  a program that reads what it has just written would otherwise fetch its blocks twice.
- **One proof** saves 1,920 bytes a read, a quarter of a 4 KiB read's traffic. A hedge asks for a proof again.
- **The proposal's replies** save a quarter of the requests on a hot file, but each read waits for the proposal in flight
  and then for the next one's sync. At an artist's five edits a second it saves under 1%. We had expected it to be the
  largest gain. It is rejected; the commit "Take a writer's freshness round from its proposal's replies" has it.
