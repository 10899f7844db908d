# Model check and history checker

## Problem

Quorum protocols fail on schedules that tests rarely produce. The check has to run the production
rules, cover moves, restarts and liars, fit in a test run, and be shown to fail.

The first model kept each server in a few bytes and called only the pure predicates. It had its own
copies of who may vote, applying a root, adoption and release. Its fetches also never failed while k
servers had the blocks, which hid two stale reads (below).

## The model

`testing/model` now stores the product's machines and `MemoryShare` values in its states. Its drivers turn
responses into events and actions into requests. It supplies the network, the disks, block transfers and faults.

- A request and its reply are one step. Any request with a signed record may also reach any server later,
  with no reply and so with no sync. That covers loss and reordering, and gives power losses unsynced
  roots and votes to take back.
- Liars keep no state. They grant every vote, and build reports from up to three signed requests. A lying
  coordinator is the real recovery machine, fed with invented reports.
- Freshness is an invariant: after each change, the real reader machine runs on the current answers,
  those with the least evidence first. Reader processes add reads that overlap other steps.
- Progress is checked at the end of each random run. Clients die and some servers go silent. Then moves
  must finish, a read must return without a writer, and a write must commit without a recovery.

Symmetry was the hard part, because a machine's fields are private and name share indexes.

| Option | Verdict |
|---|---|
| None | Up to 5,040 times the states on 2-of-8 |
| A `permute` method on each machine | Test-only code in the product, which each new field would break silently |
| Hash the replies in place of the machine | Assumes that their order is irrelevant, which is false for the reader |
| Replay the round's inputs with permuted senders, and hash the result | Chosen. It assumes only that no rule favours an index |

Each driver is a pure function, so the exhaustive search caches its results by hash. It also lets a liar
cast a vote before any other step, which cut `race` from 76,818 states to 21,954. It limits a lie to one
request, runs one repair at a time without interleaving, and delivers only refusals that carry
information. Random runs have none of these bounds. Fingerprints have 64 bits.

```sh
cargo nextest run -p truckee-model                   # about 2 CPU-minutes
cargo run --release -p truckee-model -- exhaustive NAME...
cargo run --release -p truckee-model -- random       # 100,000 seeds for each family
cargo run --release -p truckee-model -- mutations    # add a name to print its counterexample
```

## Exhaustive searches

1-of-6 is the smallest valid placement with fast proposals and a liar, but its F equals W. 2-of-8 is the
smallest with F > W. Without the rack rule, 2-of-4 has that shape too: W = R = 3, F = 4, X = 2. Every grid
but 1-of-3 has one liar, and bodies are fast unless the name or the grid says otherwise.

| In the tests | Grid | States | Long mode only | Grid | States |
|---|---|---|---|---|---|
| `race` | 2-of-4 | 21,954 | `recovery-and-race` | 2-of-4 | 3,007,689 |
| `race-1-of-6` | 1-of-6 | 103,510 | `recovery-2-of-8` | 2-of-8 | 1,055,003 |
| `classic-race` | 2-of-4 | 25,592 | `move-with-liar` | 2-of-4 | 1,647,751 |
| `mixed-race` | 2-of-4 | 28,912 | `classic-move` | 1-of-3 | 938,347 |
| `read` | 2-of-4 | 306,119 | `retries` | 2-of-4 | 438,140 |
| `classic-read` | 2-of-4 | 4,043 | `mixed-retries` | 2-of-4 | 968,620 |
| `write-2-of-8` | 2-of-8 | 7,634 | `three-writers` | 1-of-3 | 446,715 |
| `own-read` | 1-of-3 | 259,674 | `wipe-and-loss` | 2-of-5, classic | 559,654 |
| `honest-recovery` | 2-of-4 | 10,401 | `classic-versions-and-read` | 2-of-4 | 64,700 |
| `forged-recovery` | 1-of-3 | 384,718 | | | |
| `deletion` | 1-of-3 | 8,482 | | | |
| `wipe` | 1-of-3 | 6,633 | | | |
| `move` | 1-of-3 | 273,364 | | | |
| `managers` | 2-of-5 | 16,079 | | | |
| `power-loss` | 2-of-4 | 31,069 | | | |
| `rollback-1-of-6` | 1-of-6 | 11,692 | | | |
| `classic-rollback` | 2-of-5 | 56,465 | | | |

The counts with moves or restarts predate fixes 8 and 9. Five long scenarios were stopped after at most a few
CPU-minutes each, with no violation so far: `race-2-of-8`, `read-2-of-8`, `rollback-2-of-8`, `own-read-with-liar`
and `recovery-and-read`. `classic-move-1-of-4` and `undetected-rollbacks` have not been completed either.
Real machines have many more states than the first model's integers, so several grids are smaller than its were.

## Random runs

They combine up to three writers with fast, classic or mixed bodies, readers, honest and lying coordinators,
three managers, two moves in sequence, liars, wipes and losses. Each run draws its own skewed weights, runs one
task at a time in bursts, stalls tasks, and may cut servers off from their peers.

| Family | Seeds in the tests | Longest run: seeds | Steps |
|---|---|---|---|
| 3-of-10 on 10 racks | 4,000 | 12,000 | 9.3 million |
| 3-of-10 on 5 racks | 2,000 | | |
| 3-of-10 on 4 racks | 2,000 | 3,000 | 2.2 million |
| 4 to 8 shares | 6,000 | | |
| Power losses, on all of those | 3,000 | 50,000 | 32 million |
| Rollbacks, on all of those | 3,000 | 50,000 | 32 million |
| Dead writers, then three of ten servers silent | 4,000 | 50,000 | 9.6 million |
| Two of 4 to 9 racks fail during a drain | 2,000 | 8,000 | 3.1 million |

## Mutations

Each of the 53 alters a machine's inputs or outputs, and is caught in its own scenario within 1,500 seeds.
The tests also run that scenario unmutated, on twice as many seeds.

| First property to fail | Mutations |
|---|---|
| Freshness | W - 1; R - 1; F = 7 and R = 5 on 3-of-10; acknowledgement at W - 1 commits; acceptances counted across ballots or epochs; adoption counted as an acceptance; a recovery promise that ignores its origin; readers that ignore proposals; own reads that ignore a repeated body; rules chosen by the ballot; a wiped share votes; a successor's denial; a read-only share commits; 8 of the handover; 7 of restarts |
| Linearizability | no write-back of a classic root, or of a certified one; an unsynced root counts toward it |
| Single winner | a takeover discards at R - 1, for missing blocks, or for a silent holder; R - 1 in a handover; a sync skips the ballot |
| Durability | equal ballots; two proposals under one ballot; accepting without a promise or the parent; the lowest ballot wins; a denial by an applied or a wiped holder; a second writer skips the promise; release at the applied version |
| Rejection is final | conflict on preemption; refusal after the proposal was sent |
| Single placement | a manager or a sync ignores the register |
| Deletion is final | a write follows a deletion |
| Progress | catch-up ignores former members |

Fast bodies make the search more sensitive, because a version is visible as soon as it is decided. A handover
that skips the proposal survived 3,000 seeds with classic bodies, and under 100 with fast ones.

## Two choices that the model checked

**Readers wait for a root, and a client's reads ignore its own first proposal.** No property failed. Only
that client can make a decision under its ballot visible, and a rival's decision shows under the rival's ballot.
The restriction to a first proposal is necessary: `OwnReadsIgnoreRepeatedBody` gives a stale read.

**The body is marked fast, not the ballot.** No property failed with both kinds racing for one version.
Deciding another writer's fast body at W acceptances, as a classic ballot would, gives a stale read (`BallotChoosesRules`).

## What the check changed

1. **Recovery needed every survivor.** With fewer than W servers live, one wiped share blocked a move for
   good (4 racks, seed 105). The progress property failed on it. Now lost shares count toward W, with at
   least R real voters. The rule still applies only below W live servers, because it assumes that a lost
   server answers nobody.
2. **Only an intact share can deny a proposal.** With f liars, one wrong denial makes R non-holders, and
   a complete proposal is discarded. "No such share" from a holder that was wiped after its promise is no
   denial (`WipedHolderDenies`).
3. **A denial counts only in the epoch of the promises.** After a move, the same share index names
   another server (`SuccessorDenies`).
4. **A former member must compare its successors with the highest root that it or they know,** not with
   its applied version. It may hold an acknowledged version only as an accepted proposal
   (`ReleaseAtAppliedVersion`).
5. **Catch-up must be able to fetch from former members.** A member votes as soon as it has the root, so
   moving m shares can leave only W - m holders in the new placement (`CatchUpIgnoresFormerMembers`).
6. **A failed fetch is no evidence.** A share with a detected rollback counted itself among the R shares
   that lack a proposal, so it voted after one failed fetch. With f liars, readers then excluded an
   acknowledged fast write (`rollback-1-of-6`).
7. **A joiner is as suspect as its reporters.** The same happened in a handover with a rolled-back former member.
8. **A late joiner needs only f + 1 voters.** After a move of three shares, the old members showed a confirmation
   with fewer than k holders, and the new ones had 5 voters, not R. Writes stayed blocked (dead writers, seed 1902).
9. **A restarted joiner must keep its round open until the sync rule decides.** It stopped at a bare quorum,
   and failed on every attempt with the same order of replies.

## Renewals as stamp rounds

A lease holder skips its own round if a renewal has started within the stamp window. The main model has no clocks, and assumes that a write follows R answers.
`leases/stamps.rs` checks that assumption with the product's session, tally and window, on five shares with one liar. It restates the driver's comparison of times,
and has one clock and no moves. 50,000 runs pass.

| Mutation | First failing seed |
|---|---|
| The window counts from a renewal's end | 8 |
| R - 1 replies count as a round | 1011 |
| A creation waits only for the renewal interval | 2 |
| A creation returns although R members lack its catalog | 1174 |

## Placement rounds

The model used to sequence a manager's two rounds itself. The copy had drifted: it read the roster's lost servers at each reply, and counted a lost server's vote, whereas the manager
reads them once and asks only the others. Both now drive `PlacementMachine`. The choice of a ballot stays in the manager, because it needs signatures and randomness, and any choice is safe.

## Shared leases

The lock model had its own shared acquisition: one grant at a fence of its choice, perhaps an extension, and a read after both. The client reads beside its first grant, raises and lowers
fences, and closes open versions, and none of that was checked. Both now drive `FenceMachine`, and the model's shares compute their fences with the server's `FenceBounds`.
50,000 runs pass, and all 15 mutations are still caught.

The lock model still has its own shares, which call `LeaseTable::check_fences` where `ShareMachine` does. With `MemoryShare` it would need roots, certificates and handovers, which is the main model
with clocks. It also restates the check after a late renewal, and its liars report no proposals.

## Limits

- The dispatch of requests, catch-up and fetches are not machines. The model
  sequences them itself, so rules 2, 3 and 5 are tested in the product only by the simulation.
- Lost plus lying servers must number at most W - k. With three lost and two lying in ten racks, a takeover
  that hears every survivor discards a complete write. A test shows it, as another does for three liars.
- Undetected old disks hide a fast write without a root sooner than one with a root: on 2-of-7, two suffice
  in place of three. A test shows it.
- A handover with fewer than R + k - 1 intact members waits if it meets an unfinished classic write with fewer
  than k holders, until the absent members are marked lost.
- Catch-up asks only the last two placements. The progress check assumes that no second move is decided
  before k members of the first have the data.
- Not modelled: leases, full disks, peers of release 0.1, shared read rounds, signature and certificate checks,
  fork alarms, a crash between two log records of one request, the retention of old versions and roots, staging,
  revoked managers, the authority's tombstone, stale rosters, and a server that is marked lost but still answers.

## The history checker

`testing/checker` replays writes on a map of extents whose bytes come from seeds, so the file size costs
nothing. The hard part is a write with no outcome, which may hold any later version that nobody claims.
Keeping every possible file would double the work with each such write, so the checker searches
depth-first and decides an in-place write only when a read covers it. Extents carry their position in the
order of writes, which lets a write be inserted afterwards. After a mismatch it replays with one rule
relaxed at a time, to name the broken promise.
