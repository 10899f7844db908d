# Paths under cache leases

With a round for each component ([fresh paths](mount-paths-and-sizes.md)), `ls -l` of 2,000 frames took 44,054 round trips, and every
call reached the root's servers. The mount now answers from [cache leases](cache-leases.md). The kernel still caches nothing: its
timeouts use a clock that stops in a suspend, and a recall would have to wait for its invalidations.

The figures are sequential round trips, counted by a proxy that delays the traffic to 12 server processes. Paths have eight components.

| Job | Before | After | With `read_leases` |
|---|---|---|---|
| `stat`, or a missing name | 9 | 0 | |
| `stat` after all leases have expired | 9 | 1 | |
| `open`, `read`, `close` | 10 | 2 | 1 |
| `open`, 4 KiB `write`, `fsync`, `close` | 11 | 3 | |
| Create, write, close | 15 | 5 | |
| `unlink` | 11 | 2 | |
| Save by rename | 44 | 13 | |
| Start vim, save and quit | 466 | 41 | |
| `import numpy` | 5,003 | 382 | 124 |
| Read five OpenEXR frames | 407 | 367 | 18 |
| `ls -l` by absolute path | 3,646 for 200 files | 22 for 2,000 | |

## Each guess by itself

Linux asks for one name at a time, so leases alone leave each expiry sequential.

| Design | Job | Without | With |
|---|---|---|---|
| Renew the rest of the thread's previous path | `stat` after expiry | 9 | 1 |
| Lease the next entries during a scan | `ls -l` of 2,000 files | 2,158, without either | 22 |
| Both | `import numpy` | 478 | 382, for 34% more requests |
| Recall a transaction's participants while it creates its record | Replacing rename across directories, three leased files, simulated | 3 more than without holders | No more |

Fetching all heads at the listing was rejected on paper: `ls` and `find -name` need none, and a long scan outlives the leases. So a
batch starts at a lookup that misses, grows with the lookups since the last one, and has a budget for each listing. Without that budget,
one polled file in a directory that was once listed would fetch 512 heads in every term.

The path's renewal at first included the entry that the lookup itself was fetching. When the servers declined the lease, one request waited
for the other and then ran its own round. An existing test of round trips caught that.

`ls -l` is now bound by the kernel's requests, which repeat every component for every file. It took 3 to 7 s on a busy machine.
Each directory on a path that another client has just changed still costs a round trip of its own.

## What `open` checks

A hypervisor can stop the boot clock, so `open` repeats its lookup without leases. Two things were not obvious.

- A changed entry gives `ESTALE`, and Linux retries only once. A reader that races frequent saves would then fail for nothing. So
  the mount refuses only if the directory had a lease and its cached version still named the file. A changed directory gets no lease
  for the retry.
- A file that is being edited has no lease, so it would pay a round at the lookup and another at the `open`. A lookup that needs a round for
  a regular file therefore checks the directory in it, and the `open` adds none.

## Changes

A rename looked up its names and the target's contents twice: in the mount and in the directory layer. The mount's pass now uses leases, and
the directory layer plans from the newest status that it knows, since its conditional write repeats the check. Of a save's 13 round
trips, 3 create the decision record. Creating it ahead of time, and applying the intents in the background, were not tried.
