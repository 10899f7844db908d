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

## Second check: cache leases and the rewritten mount

This check followed the new mount session and rename rules, cache leases, the segment cache, deferred roots, flow control and the
new log and TLS record layer. Its author wrote none of them. It ran the long form above, the mount's long histories, and a new
recorder and checker, which are not in the repository. The first two repeat with:

    TRUCKEE_PROMISE_DURATION=170s TRUCKEE_LONG_TESTS=1 cargo test --workspace --all-features \
        --test promises --test mount --test lying_process -- promises_hold linearizability:: history::

### Method

The grid had 12 servers in 12 racks and a manager. Its clients were three mounts with default options, one with `read_leases`, four NBD
exports (three with `read_leases`) and the command line. Each had its own proxy, which added a round trip of 2 to 9 ms. All ran as
`nobody` in a user namespace, like the mount's own unprivileged tests.

| Promise | Workload | Check |
|---|---|---|
| Every call sees acknowledged changes of names and attributes | 32 registers whose value is a time, a size, a link's target, or a name that is created, removed, replaced, renamed or moved | No `stat`, lookup, missing name, listing or `readlink` is behind an acknowledgement or an earlier read |
| Cached bytes are fresh and of one version | Five unaligned ranges of 12,000 bytes, reread through open descriptors and NBD | The same, and every byte is verified |
| Appends land once; locks exclude | Five processes add unique lines by `O_APPEND`, under `flock`, and under a separate lock file | Each accepted line is in the final file once and in real-time order, no refused line is, and each read is a prefix |
| Of two saves of one version, one fails | Saves by rename, `O_TRUNC`, a write at offset 0, and two kinds of backup rename | The same |
| A rename claims a job | Three mounts rename one file or directory | At most one succeeds, and only its name remains |
| A `put` is atomic | 64 MiB over 16 s or more; every fourth is killed near its commit | `get` returns one whole version, and no refused one |
| Faults cost only time | All of these | No call takes 60 s, and none gets `EIO` while its client reaches a quorum |

Servers grant no cache lease on a busy file, so a register's writer mostly waits 2 to 6.5 s, and every client reads as soon as it is acknowledged.
The programs that add lines ignore the result of `close`. A line may be missing only if `close` failed and its own mount was killed,
paused or cut off. Each run ends with SIGKILL of all servers and clients, two wiped servers, and reads through a new mount.

The 19 faults are killed, paused, isolated, wiped and lying servers; rolling and simultaneous restarts; an outage; resets and one-way partitions;
killed and paused mounts and programs; killed exports; and lease holders that are paused, miss their recalls, or are cut off while servers lie or restart.

To test the checker, one reader kept its answers for 0.5 s, the programs skipped `flock`, and one lost claim was recorded as won. It
reported over 400 violations in 25 s, among them every kind of stale answer, lost lines and the double claim.

### Result

No wrong answer, lost write or hang in two passes with the product code of `a41d271`, on a busy 32-core machine. Operations include refused and failed ones.

| Check | Faults | Operations |
|---|---|---|
| The long form, on both grids | 101 | Library 183,611; NBD 141,857; HTTP 47,937; command line 13,570 |
| The mount's long histories | Killed mounts; killed and paused servers | 58,694 |
| The new recorder, 620 s | 75 | Mount 347,029; NBD 63,885; command line 157 |

The caches were in use: 39,721 answers took less than the shortest round trip, 308 came from a holder that was cut off, and 851 calls waited at a paused one.

### Defects found

All are fixed. None was a stale cached answer.

| Commit | Trigger | Result |
|---|---|---|
| `235f95b` | A mount's lease lapses between `write` and `close` of a rewrite, and another mount saves with a backup rename | Both saves succeeded, and the first went into the backup file |
| `4586a64` | A stale save by rename arrives between the two steps of a backup save. It needs no fault | It succeeded because the name was missing, and the current save was refused |
| `235f95b` | One mount moves a directory to another parent, and a second looks it up during any rename of its own between directories | `ESTALE` in 21 of 1,398 lookups, because Linux's `__d_unalias` only tries the rename mutex |
| `235f95b` | About 45 threads of a mount walk one directory during a slow round | `EIO` from the client's limit on waiting reads, although a quorum answered |
| `0fbddee` | A program is killed during a rewrite | Its exit closes the file and commits the part that it wrote. The manual had promised the old contents after any crash, and was corrected |
| `235f95b` | The long form kills two of 12 servers in 6 racks, where files have 11 shares | The test waited for a repair that had no target |
| `0fbddee` | In the mount's long history, one thread's read makes another's rename a backup rename | The model rejected the refusal of another mount's append |

### What remains

- One listing failed with `EIO` although 8 of its servers answered. It had waited 7 s for an unfinished write, 30 s after two disks were wiped
  and while two other servers synced after a restart, at a load average of over 100. The cause was not found.
- A `put` fails with exit code 4, and applies nothing, if all its servers restart together or all its connections are reset at once:
  no server then holds its staged blocks. The checker excused the one such reset, because that `put` began within 1 s of a restart.
- After one run, `status` showed three running servers as waiting for minutes, for a file that only they held, probably from an abandoned creation.
- A file that was created during a rolling restart lacked two shares, and lost two more to wiped disks before its repair. It stayed readable, but renames over it
  failed with `EIO` for 110 s.
- Five processes that append to one file during these faults took a median of 0.2 s for an append, and up to 26 s.
  The longest operation, a save across an outage and a rolling restart, took 45 s.

Not covered: full disks and their hash-only votes; power loss, so neither the log's syncs nor the loss of a deferred root; migration; a stopped or
drifting clock; mappings, `fcntl` locks and `--pin` under faults; `read_leases` through HTTP; separate kernels; and a set-user-ID `fusermount3`.

## A pass on a saturated disk

One more pass ran on 8925d4a beside the whole test suite. It found no wrong answer, and both long tests passed. But the recorder counted 30 calls
that failed although a quorum should have answered, and three files had no final read. Two servers had not finished restarting after 37 s,
when two more were wiped; the others had taken up to 14 s. Restarts beside the suite then took from 0.5 s to over 20 s, and two stack samples showed
a sync and a blocking direct read. So the likely cause is a start that issues its disk requests one at a time. The two stores were not kept.

## The data path, and a review of changed tests

A further workload edits seven files through every interface, with writes of 4 KiB to 8 MiB and punched holes. Each file has one writer, so its
versions are known. Readers scan it, map it, copy it with `sendfile` and seek its holes, and each answer must equal one version that was current
during the call. Meanwhile other files are stored, read and deleted, so that cached extents are reused. Half of the servers have a 16 MiB log.

| Found by | Fault | Fix |
|---|---|---|
| That workload, once in 1,625 mappings | A read-only mapping mixed two versions. Linux sends no request for `mmap` but drops the inode's pages, so the mount took a repeated first page read by the only descriptor for a new mapping. A second descriptor that was opened, mapped and released caused the same repetition | A reader whose inode has had another descriptor keeps its version. A directed run went from 8 mixed copies in 2,170 to none in 3,173 |
| Reading a change that let the simulation accept `Contended` from a resolution | That error says that nothing was written, and `resolve` exited with 3, although a later takeover committed the write | The write stays indeterminate, and the simulation rejects that error again |

A rarer second cause then mixed one copy in 1,119 under load. A thread's `fstat` moves the pages that it has read, and its closed descriptor was
ignored for only 100 ms, although readahead can delay the release for longer. Such a descriptor is now ignored while another thread has one. With a log line
at that rule, a run of 2,678 mappings showed it once, after 138 ms, and no mixed copy. The cost is that such a mapping follows a change only after a new `open`.

An eviction of a lone descriptor's first page still looks like a new mapping. Without the inference, a new
mapping of an old descriptor would be stale instead, so it stays, and the mount's rules list it.

## Delayed acceptances on six racks

Below ten racks a file whose commit is in flight may be unreadable, so `KilledRacks` first cuts the clients off from the two racks. Its first form
ended that block after the kill. In one run every file was read before the kill, and at least one read-only load then had no successful read for 57 s. The proxy delivers
delayed bytes, so a writer can get its last acceptances from dead servers and start a commit that only seven receive. That cause is inferred from the
logs' times and the code.

The first replacement kept the block until the round ended. Open connections then saw silent servers instead of resets, so it could not find a reader that
stalls after four resets, which would fit the same evidence. The proxy now closes the victims' connections and discards their bytes, and every read must still
succeed. No directed test has confirmed the cause.
