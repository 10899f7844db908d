# The independent promise check

`crates/cli/tests/promises` was written without a part in the product's code. It records what clients send and receive while
server processes fail under load, and checks the record. CI runs 7 rounds on each of two grids. The long form runs all 20
faults on both, takes three minutes, and should follow every change to the read or write path:

    TRUCKEE_PROMISE_DURATION=170s cargo nextest run --workspace --all-features -E 'binary(promises)' --success-output final

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| An acknowledged write survives two racks | [Guarantees](../docs/guarantees.md) | At the end two racks are wiped and the rest killed and restarted; a new client reads every file |
| Later reads return it or a newer version | Guarantees | No sector lacks a write that was acknowledged before the read began |
| A read is one complete, authentic version | Guarantees | Every byte is verified, and all sectors match one prefix of the file's writes |
| Versions increase, with one winner each | Guarantees | One client owns a version, a conditional write follows its base, and no conflicting write is ever read |
| Without a quorum, writes are refused and reads fail | Guarantees | With W - 1 or R - 1 servers nothing succeeds that needs more, and no refused write is ever read |
| With 10 racks, reads are linearizable | [Protocol](../docs/protocol.md) | No operation goes behind a version or a write that an earlier read returned |
| `resolve` is final; a killed write is atomic | [Command line](../docs/cli.md) | A resolved write counts as acknowledged or refused. A killed one appears entirely or never |
| Reads and writes continue with two servers down or lying; reads with two of 6 racks down | Protocol | Every client makes progress, and none with a 30 s timeout has a failure |
| NBD requests are atomic and durable, and wait out an outage | [NBD](../docs/nbd.md) | The same checks of sectors, with 32 requests in flight and no error reply |
| Only 504 leaves an HTTP write undecided | [HTTP](../docs/http.md) | 409, 412 and 503 count as not applied |
| The grid repairs itself | [Manager](../docs/manager.md) | After each round all shares become current, and at the end every block verifies |

Nine clients (library, HTTP, NBD, command line) read and write ranges of 512 bytes to 5 MiB in four files. Each round picks
new servers for a fault from `faults.rs`: kills, pauses, partitions (also one way, and different for each client), resets,
empty, old and corrupt disks, colluding liars, combinations of these, outages, and SIGKILL of all servers at once. All
connections pass through a loopback proxy, for which each node gets its own roster.

## Result

No violation in the long form on commit `182cdb2`, on 18 cores of a 32-core machine with a load average of 20 to 40.

| | 12 racks | 6 racks |
|---|---|---|
| Rounds | 118 | 110 |
| Operations | 200,391 | 192,006 |
| Reads / failed reads | 131,534 / 434 | 128,242 / 360 |
| Writes acknowledged / in conflict / refused | 61,355 / 5,667 / 230 | 56,781 / 5,137 / 381 |
| Indeterminate writes, resolved as applied / not applied | 68 / 11 | 75 / 14 |
| Killed writers / those whose data was read | 1,092 / 72 | 1,016 / 58 |
| Shares that the manager moved | 178 | 162 |

The long form also passed on `82b8b8b`, `98d51ee` and `56f042b`. At a load average of about 90, the short form took 32 s, and 67 s
with both grids on two shared cores.

## Defects found

| Defect | Found by | State |
|---|---|---|
| With fewer than 10 racks, `resolve` reported a write as applied with its root on only R shares, and a later read returned the previous version. NBD acknowledges on that answer | Review | Fixed; `resolution_requires_the_root_on_a_write_quorum` |
| Busy rivals starved a writer for up to 17 s, because its ballot counter was outdated after each backoff | The record | Fixed by a growing counter step, which was found separately |
| A new NBD export can miss a killed export's proposal that 3 shares hold. If an outage forces a second takeover before its first write, it commits that proposal, takes it for a rival's, and refuses writes until it is restarted | Review, then simulation | Fixed: the export commits an empty version when it starts; `proposal_on_three_shares_is_no_rival_after_an_outage` |

Variants against starvation, in 30 simulated seconds with pauses of up to 40 ms between a client's writes:

| Takeover | 5 writers: versions, longest write | 16 writers | 48 writers |
|---|---|---|---|
| Counter step of 1 | 1,360, timeout (7 s) | 1,280, timeout | 1,180, timeout |
| The step doubles (in use) | 1,010, 1.8 s | 910, 4.6 s | 880, timeout |
| Backoff only after every second ballot | 960, 1.2 s | 610, 3.2 s | 370, 5.9 s |
| Both | 900, 0.3 s | 460, 1.8 s | 200, 2.8 s |

## What the check detects

| Mutation of the client | Result |
|---|---|
| An indeterminate write is reported as unavailable | Detected |
| `resolve` always answers "applied" | Detected |
| The loser of a race is acknowledged | Detected |
| A read waits for R - 1 replies | Detected |
| A takeover never recovers a proposal | The run stalled, and was stopped before its 300 s timeout |
| A reader does not write the root back | Missed, also in 50,000 operations of the long form. The model check covers it |

## Not covered

- Power loss (SIGKILL keeps the page cache), full disks, a corrupt log, roster changes and several managers.
- Appends, truncation, holes, deletion, directories and the mount.
- Overlapping concurrent writes of one client, and killed unconditional writers other than the NBD export.
- More than 4 racing writes to a file (2 in CI). With five clients and no such limit, under a load average of 190, one write
  took 19 s.

## Open findings of the review

Both come from reading the code, and neither loses data or gives a wrong answer.

- A share that fills its root history checks only the newest root's signature, and the hash chain does not cover
  signatures. A liar can so make an honest share store roots that clients reject. `resolve` then needs another share's copy.
- The manager checks that a handover is decidable before it decides the move. A writer that dies between the two can still
  leave a file with W voters unreadable until an absent holder returns or is marked lost.
