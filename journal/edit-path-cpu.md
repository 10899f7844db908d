# The CPU of an edit

## Problem and method

A lone 4 KiB edit through NBD cost 3.0 to 3.5 ms of CPU, against a target of 2.0. [Every other CPU target](measured-floor.md) was missed too.
The *floor* is a program with the same messages, TLS, client cryptography and log write. It has no store, no checkpoint and no NBD, and
its servers hash nothing.

Idle figures are three alternating runs of `RUNTIME=5 IMAGE_MIB=256 scripts/benchmark-nbd` on 32 cores, without the
[profile-guided build](profile-guided-build.md). They show no steady state. Paired figures come from grids that ran at the same time on a
busy machine, so only their ratios count. Profiles are `perf` with frame pointers on that machine.

## The wrong guess: surplus system calls

For one edit a server makes six system calls: a receive, a submission, a send and three waits, of which the disk's completion interrupts
one. It wakes twice. With the client that is 26 context switches, and the floor has 23 to 24. There was no surplus to remove.

Over half of a server's time is its own code, and no function has 5%. That code costs about 200 µs for one edit, and about 25 µs for each
edit of a batch of 32. The probable cause is that each request starts with cold caches and branch predictors. The machine has no hardware counters to
confirm that, but code layout gained more than any change here.

| Part of a server's CPU | Lone edit, before | Studio load, after the first two changes |
|---|---|---|
| Kernel: waits, sockets, disk submissions and page faults | 41% | 41% |
| Of the rest: checking, hashing and logging the proposal | 10% | 7% |
| Applying the root, with the tree | 9% | 7% |
| Prefetches and siblings before that | 6% | 2% |
| Group commit | 7% | 6% |
| Frames and TLS | 6% | 8% |

## Changes

| Commit | Change | Effect |
|---|---|---|
| `04e596b` | A proposal's runs share SIMD lanes. Records that fill no group stay fragments until their graft. The check for cached tiles stops above the lowest tile, and clones nothing | Accepting a batch fell from 18% of a server's profile to 6% |
| `ab1dca4` | The client codes a batch in one call. It asks two shares only for the subtrees that its cache lacks, where one miss used to fetch the whole batch's proof | Proofs fell from 4.7% to 1.2% |
| Both, paired | | Servers' user time: 366 to 261 µs for an edit at depth 64, and 2,452 to 2,151 µs for a lone one |

Ten servers made 860 allocations for a lone edit, and now make 640. The client made 160, and was not counted again at the end.

## Deferred tree updates: built and rejected

Commit `f2f0bf8` logs a proposal and its root as received, and changes only the voting state. After 64 edits, or when anything needs the
tree, it hashes and grafts them all through the code of log replay. The next commit reverts it.

| Paired runs, servers' µs for each operation | Immediate | Deferred |
|---|---|---|
| Lone edits of a 64 MiB file | 4,165; 3,610 | 4,236; 3,729 |
| Lone edits of a 4 MiB file whose proofs the client has cached | 3,644; 4,299 | 3,709; 3,688 |
| Depth 64 | 370; 371 | 366; 377 |
| Open-loop studio mix | 1,635 | 1,671 |

Only one pair of the best case gains. Each proof and each read of a range forces the batch, and an artist reads four times for each edit.
The design also costs safety: a share has already voted when it finds an invalid record or root, so it can only declare itself lost.

## Distance to the floor

CPU in ms, on the idle machine. Truckee's includes fio. `b4d8d3f` also has changes to the log, the caches and the frames.

| Figure | `a043775` | `b4d8d3f` | Floor | Target |
|---|---|---|---|---|
| Lone edit | 3.46; 3.07; 3.06 | 3.47; 2.83; 2.95 | 0.92 to 0.98 | 2.0 |
| Closed-loop mix | 0.96; 0.99; 1.01 | 1.05; 0.81; 0.91 | 0.25 to 0.26 | 0.4 |
| Sequential MiB | 18.6; 19.0; 19.0 | 36.1; 21.3; 22.1 | 8.6 to 9.0 | 15 |

The first two rows overlap, so no gain is claimed for them, and the third is a regression. A later run of about `7ae53e2` on a slower host gave
3.8 to 4.2 ms for the lone edit beside a floor of 1.2 to 1.3, and 22.8, 22.9 and 38.5 ms for the MiB. There the floor at the studio's load was 0.87 ms.

- **Lone edit.** Medians against the floor are 2.21 against 0.69 ms for the servers, 0.58 against 0.24 for the export, and 0.13 for fio. The
  profile puts the servers' kernel time alone at 0.9 ms. The first table divides the rest. A profile-guided build saves 16%, which would leave 2.5 ms.
- **Closed-loop mix.** The floor runs 47,000 operations a second, so requests batch and it wakes once for each. Truckee ran 7,000 to
  9,000 on the shared disk, and in a profile of one file its servers woke four to six times for each. That profile has 53% in the servers' kernel,
  with a quarter of all time for checkpoints, and 46% in the export's. The export alone takes 0.36 ms, against 0.14.
- **Sequential MiB.** The export takes 7.1 ms against 5.7, for sockets (27%), TLS (14%), copies (16%) and hashing (13%). The servers took 10.9 against 3.1:
  they hash every record, lay out groups, and sync the records before the log. They now take 14 or more, because they cache what they write. While
  that cache grows, a MiB takes 1,100 page faults instead of 12, and these short jobs end before it is full.
