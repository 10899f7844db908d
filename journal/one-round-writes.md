# One-round writes: the share's side

Release 0.1 spends two rounds, two syncs and 40 messages on an edit, because only a root is visible to
readers and a root must be durable. Acknowledging after the first round makes the proposal itself
visible, and lets a dead writer leave an acknowledged version without a root. An exhaustive model of one
version had fixed the quorums (F = 8, exclusion by 5) and the recovery ballots. This entry covers what
that model left out. It has counts and sizes, and no timings.

## Telling the two rule sets apart

A 0.1 writer signs a root after 7 acceptances, so 5 non-holders must not exclude its proposal.

| Option | Result |
|---|---|
| A marker in the ballot (the first plan) | Unsafe in both directions. An acknowledged proposal that an old writer re-proposes moves under an unmarked ballot, which readers ignore: a stale read. A complete old proposal that a new writer re-proposes on 2 shares is excluded by 5: a fork. Each share would have to keep a second signed proposal. A root also has no ballot, so a reader cannot tell whether it needs a write-back |
| A new record version | Old servers cannot decode it, and so cannot even catch up |
| **A marker in the write id** | The body keeps one rule set under every ballot, and the root repeats the marker. No signed layout changes |

The cost is that an old writer must not finish a fast proposal, so servers refuse it. That loses
little: a second later the servers certify the version, which an old client cannot read either.

A fast proposal is never sent to an old server, so the writer counts acceptances without tracking
versions. Writers stay classic while any member is known to be old. Tolerating f old members would stop
a liar from forcing two rounds, but with 8 new servers, two lost racks would then leave 6 and block a
write that 0.1 completes.

## What a recovery produces

| Option | Result |
|---|---|
| The writer signs the root in advance and secret-shares the signature | Recovery would yield an ordinary root that old clients read. But the writer learns the sibling hashes only from the acceptances, so signing first costs the round that we are removing |
| Keep the proposal pending, with a certificate for each epoch | Needs no old placements. Pins, catch-up, scrubbing and salvage would each need a second kind of head |
| **A second kind of proof inside `SignedRoot`** | Everything that carries roots works unchanged. About 3 KB, and 1.4 MB for 2,048 scattered changes, against a history slot of 512 bytes. The next writer re-signs it, so it never enters the history |

A certified root can be a head for years. Checking its placement against today's revocations would make
idle files unreadable after a key rotation, and checking its signers against today's roster would do so
after a hardware refresh. We check neither, and restrict who may supply a root of a revoked manager.

## Attacks on progress that the model could not show

- Two liars deny a proposal to the coordinator and claim it to a reader. The coordinator excludes it,
  and the reader waits forever. A reader's request now forces the recovery.
- A liar shows only the coordinator a higher proposal that nobody holds. The promise now stores that
  origin and every report repeats it. This raised the control record's limit from 64 to 256 KiB.
- If every writer request counted as activity, a writer that reaches four servers could postpone
  recovery forever with promises. If no promise counted, a liar that forwards a proposal faster than the
  writer could preempt every ballot. A promise therefore counts only against an origin of that ballot or
  above, which exists only if the writer reached a quorum.
- An exclusion is not stable, since a slow writer's remaining messages can still decide the proposal. So
  a share answers an old reader only from an attempt that started after that reader's request.

## Code that assumed "no root, no acknowledgement"

The sweep removed the shares of a file without a root after an hour, and salvage looked only at roots.
Both would have dropped an acknowledged version. The restart rule restored a lost acceptance but not a
lost confirmation, although 3 honest non-holders, 2 liars and that share then exclude a decided
proposal. Reading the code found all three.

We also assumed that certified roots would be rare. In the first run against a 0.1 client, a command that
exited before publishing its root left one, and the old client was refused. A client must flush its root.

## The machine's shape

The share machine borrows its state through a trait instead of owning it. The store must apply roots
during log replay and catch-up anyway, so an owned copy would be a second source of truth. The one rule
that both need, `RootEffect`, is a pure function.

The mark "accepted, not adopted" names an epoch and a ballot but no version. A writer's consecutive
edits therefore do not rewrite the control record, which is about as large as a share's part of an edit.
