# Model check and history checker

## Problem

Quorum protocols fail on schedules that tests rarely produce. The check had to run the production
rules, cover moves, creation, deletion and lost servers, fit in a test run, and be shown to fail.

## The model

`crates/model` keeps each server's state in a few bytes. For every decision it builds real records and
calls `Acceptor`, `Takeover`, `Quorums`, `PlacementRegister` or `ShareReport::has_voted_in`. The sequence
of rounds in the client, server and manager is rewritten in the model, so only the simulator tests that code.

A request and its reply are one step, and any signed record may reach any server later without a reply.
That covers loss and reordering with no message set in the state. Liars keep no state: they acknowledge
everything and replay any signed record.

The explorer is our own. All state that names a server lies in one struct, so the sum of those structs'
hashes is a fingerprint up to symmetry, with no sorting. Fingerprints have 64 bits.

```sh
cargo nextest run -p truckee-model
cargo run --release -p truckee-model -- exhaustive   # also the four large scenarios
cargo run --release -p truckee-model -- random       # a million seeds for each grid
cargo run --release -p truckee-model -- mutations    # add a name to print its counterexample
```

| Exhaustive scenario | Grid | States | In the tests |
|---|---|---|---|
| `race` | 1-of-4 | 251,166 | yes |
| `race-with-liar` | 2-of-5, f = 1 | 134,289 | yes |
| `creation-and-deletion` | 1-of-4 | 70,541 | yes |
| `read-with-liar` | 2-of-5, f = 1 | 1,107,197 | yes |
| `wipe-and-loss` | 2-of-5, f = 1 | 616,070 | yes |
| `move` | 1-of-4 | 1,726,722 | yes |
| `managers-with-liar` | 2-of-5, f = 1 | 2,893,980 | yes |
| `three-writers` | 1-of-4 | 5,790,384 | no |
| `move-with-liar` | 2-of-5, f = 1 | 14,668,014 | no |
| `retries-with-liar` | 2-of-5, f = 1 | 18,489,281 | no |
| `move-after-loss` | 1-of-4 | 47,167,062 | no |

Two writers racing during a move did not finish in seven minutes, even on 1-of-4, so only random runs
cover that. Racing managers took 33 million states until the handover was left out of their scenario.

Random runs combine up to three writers, a reader, three managers, two moves in sequence, liars, wipes
and losses. No property failed in 400,000 seeds for each of 4, 5 and 10 racks (over 80 million steps each),
or in a million on grids of four to seven shares (117 million steps).

Each run draws its own skewed weights and runs one process at a time in bursts. Even so, 10,000 seeds for
each 3-of-10 grid caught only 23 of the 31 mutations, and six of the eight misses were in moves. The small
grids caught two more. Scenarios made for one mutation are far more sensitive, so the tests also run each
of those unmutated, on four times the seeds that caught the mutation.

## Mutations

Each is caught in its own scenario of four to seven shares within 8,200 seeds. The table names the first property
to fail.

| Property | Mutations |
|---|---|
| Freshness | W - 1; R - 1; acknowledgement at W - 1 commits; a target counts itself, or another target; an abstainer counts as a voter; handover at R installations, or before installation; a continuing member skips the handover; a quorum mixes epochs |
| Linearizability | no write-back |
| Single winner | equal ballots; two proposals under one ballot; takeover picks the lowest ballot, discards for missing blocks, or counts a silent or a wiped holder as a non-holder; a writer other than the creator skips the promise |
| Durability | accepting without raising `promised`, or without the parent; takeover discards at R - 1, or counts a holder that has applied the proposal, or its successor in the next epoch, as a non-holder; a wiped share votes; handover skips the proposal, or the ballot; release at the applied version |
| Rejection is final | conflict on preemption; refusal after the proposal was sent |
| Single placement | a manager ignores the register |
| Deletion is final | a write follows a deletion |
| Progress | catch-up ignores former members |

## What the check changed

The promise, proposal, commit, register and handover rules, and the creator's ballot 0, had no safety
violation. These rules around them were wrong or missing.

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

Rules 2 to 5 belong to the client and the server. The model states them; it does not test that code.

## Limits

- Lost plus lying servers must number at most W - k. With three lost and two lying in ten racks, a takeover
  that hears every survivor discards a complete write. A test shows it, as another does for three liars.
- A handover with fewer than R + k - 1 intact members waits if it meets an unfinished write with fewer than
  k holders, until the absent members are marked lost.
- Not modelled: the retention of old versions and roots, staging, revoked managers, the authority's
  tombstone, stale rosters, and a server that is marked lost but still answers.

## The history checker

`crates/checker` replays writes on a map of extents whose bytes come from seeds, so the file size costs
nothing. The hard part is a write with no outcome, which may hold any later version that nobody claims.
Keeping every possible file would double the work with each such write, so the checker searches
depth-first and decides an in-place write only when a read covers it. Extents carry their position in the
order of writes, which lets a write be inserted afterwards. After a mismatch it replays with one rule
relaxed at a time, to name the broken promise.
