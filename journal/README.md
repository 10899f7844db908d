# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the build of its day, and a later one may
have replaced it. [The manual](../README.md#documentation) describes the current product.

[bugs/](bugs) has a file for each bug, with its symptom, cause, fix and test. [Known issues](../docs/known-issues.md) lists the open ones.
Every tester and reviewer that the journal mentions is a model.

## Format and encoding

| Entry | Decision |
|---|---|
| [mdmf-heritage](mdmf-heritage.md) | Keep Tahoe-LAFS's capabilities, client-side coding and segments; share no code or format with it |
| [hash-and-erasure-code](hash-and-erasure-code.md) | Keyed BLAKE3, one block in each SIMD lane, and Reed-Solomon as Lagrange interpolation |
| [segment-size-and-code](segment-size-and-code.md) | The default is 3-of-10 with 4 KiB segments. Wide codes suit files that are written once |
| [default-encoding](default-encoding.md) | Small grids get other share counts, so that a write survives two racks and two liars |
| [profiles](profiles.md) | `archive` is the safe encoding that fills the fewest sectors, and a directory passes its profile to new files |
| [record-version-2](record-version-2.md) | A record is encoded in the lowest version that represents it, so released roots stay valid |
| [extended-attributes](extended-attributes.md) | They are segments of the file's own tree, in its last MiB |
| [stateless-entropy](stateless-entropy.md) | A process keeps no generator state, and salts hash the plaintext |

## Writes

| Entry | Decision |
|---|---|
| [write-path](write-path.md) | One writer task for each file, and three definite outcomes |
| [writer-machine](writer-machine.md) | The writer is a state machine without I/O, which the model runs too |
| [one-round-writes](one-round-writes.md) | An edit is acknowledged after one round, and servers finish a dead writer's version without its key |
| [deferred-roots](deferred-roots.md) | The root travels with the next request |
| [edit-round-trips](edit-round-trips.md) | Renewals and reads carry the checks that an edit after a pause would need |
| [edit-wire-bytes](edit-wire-bytes.md) | A proposal is sent as a delta against the previous one |
| [one-busy-file](one-busy-file.md) | A batch waits briefly for the callers that were just acknowledged |
| [reacceptance](reacceptance.md) | A takeover fetches the records when a holder does not confirm in time |
| [upload-pacing](upload-pacing.md) | An upload keeps pace with every share, and rebuilds one that has dropped out |
| [hash-votes](hash-votes.md) | A full server votes with hashes alone, after k + f others have the blocks |
| [full-grids](full-grids.md) | Servers keep a reserve, so that files can be removed from a full grid |

## Reads and caches

| Entry | Decision |
|---|---|
| [one-round-reads](one-round-reads.md) | A reader excludes a pending proposal or waits for its root, normally within one round |
| [fewer-messages](fewer-messages.md) | Concurrent reads share a freshness round |
| [final-roots](final-roots.md) | Shares keep evidence that a root is final, so reads never go back below ten racks |
| [false-holders](false-holders.md) | A holder that serves invalid blocks counts as a non-holder |
| [hedging](hedging.md) | The hedge delay grows gradually with the hedge rate |
| [liar-penalties](liar-penalties.md) | A server that lies or refuses is asked last, for every file |
| [spare-share](spare-share.md) | Asking a seventh share gains nothing in the tail on real machines, so it is off |
| [client-cache](client-cache.md) | Entries are tied to their hashes, and shares omit what the client has |
| [disk-cache](disk-cache.md) | Store the records as they arrived, in sparse arrays without an index |
| [site-cache](site-cache.md) | The disk cache behind the servers' transport, with shared fetches |
| [prefetch](prefetch.md) | Fetch ahead half as many bytes as were consumed, and more only at a long round trip |

## Leases and locks

| Entry | Decision |
|---|---|
| [leases](leases.md) | The file's own servers grant leases, by quorum |
| [lock-waiters](lock-waiters.md) | Tickets give all servers the same queue of waiters |
| [lock-fences](lock-fences.md) | Shares count unreleased leases, and a later holder commits an empty version before it reads |
| [reader-leases](reader-leases.md) | A break refuses leases without the key for 30 s, so a reader cannot block writers |
| [cache-leases](cache-leases.md) | A freshness round stays valid while its shares hold other writers back |
| [leases-of-writers](leases-of-writers.md) | A cache lease outlasts its holder's own writes |
| [server-clocks](server-clocks.md) | The servers' boot clocks reveal a client's pause, so `open` can rely on a directory's lease |

## Restarts, old disks and moves

| Entry | Decision |
|---|---|
| [old-disks](old-disks.md) | Restarted shares need evidence before they vouch for each other, and a fork raises an alarm |
| [sync-rule](sync-rule.md) | One bound on unsuspected shares replaces six limits, and an unclean stop adds a wait |
| [restarts-with-silent-servers](restarts-with-silent-servers.md) | Shares whose servers have heard from over f witnesses may vouch for each other |
| [old-disks-past-the-bound](old-disks-past-the-bound.md) | Shares retain replaced votes and audit them, which reveals a fork without a root |
| [limits-past-the-fault-model](limits-past-the-fault-model.md) | Each stated limit has a fix, a failed attempt, or two executions that no server can tell apart |
| [incarnations-and-handover](incarnations-and-handover.md) | A random incarnation tells a move's target from a wiped server |
| [interrupted-moves](interrupted-moves.md) | A joining share answers reads after R reports, and votes after W |
| [certificates-of-former-members](certificates-of-former-members.md) | A former placement's certificate counts only if current members corroborate it |
| [evidence-before-deletion](evidence-before-deletion.md) | A server frees a share only when W other members have the latest version |

## Repair and status

| Entry | Decision |
|---|---|
| [repair](repair.md) | A manager has no durable state, and scans by a streaming merge of listings |
| [repair-scheduling](repair-scheduling.md) | A busy target limits the time for which its fetches are in flight |
| [repair-tail](repair-tail.md) | Rebuild on a separate thread, ninth shares first, paced by the latency of small requests |
| [catch-up-under-load](catch-up-under-load.md) | A share keeps its turn until it is current, and each later pass may go faster |
| [comparing-servers](comparing-servers.md) | Servers compare digests of buckets instead of inspecting each share |
| [partial-scans](partial-scans.md) | A large grid lists only the files that can be at risk |
| [truthful-status](truthful-status.md) | Servers report their own failures to `status` |
| [damage-record](damage-record.md) | A share logs the ranges of its known damage, and a scan tells which versions have it |
| [rootless-versions-and-status](rootless-versions-and-status.md) | `status` runs a client's read for a file with an unfinished write |

## Versions and snapshots

| Entry | Decision |
|---|---|
| [retaining-in-the-writer](retaining-in-the-writer.md) | Promises carry the list and the clocks, so retaining takes no round trip |
| [version-thinning](version-thinning.md) | A save evicts the version with the smallest interval for its age, and spares protected ones |
| [retained-trees](retained-trees.md) | A retained version is a reference-counted tree, made by the log entry that replaces it |
| [retained-versions-on-servers](retained-versions-on-servers.md) | A share rebuilds a missing version from its neighbour and the differences |
| [retained-versions-and-status](retained-versions-and-status.md) | A sound share moves only if W other members store each of its versions |
| [patched-groups](patched-groups.md) | Patches could replace the copy of a group under a retained version. Not built |
| [snapshot-catalog](snapshot-catalog.md) | Paxos among all servers decides the catalog |
| [catalog-quorums](catalog-quorums.md) | One rule on absent servers decides acknowledgements, listings and syncs of the catalog |
| [retention-time](retention-time.md) | A stamp starts a retention period and a cutoff ends it, each by a majority of the clocks |
| [snapshot-restore](snapshot-restore.md) | A restore matches entries by file identifier, and derives each step from the two trees |
| [scratch-directories](scratch-directories.md) | A scratch file has the highest stamp, so no snapshot shows it |

## Directories and trees

| Entry | Decision |
|---|---|
| [directories](directories.md) | A B+tree of names, with one page in each segment |
| [transactions](transactions.md) | Each transaction has a file, whose deletion is its decision |
| [rename-sources](rename-sources.md) | A backup rename is conditional on its source's version |
| [busy-directories](busy-directories.md) | One client commits the waiting clients' changes |
| [file-creation](file-creation.md) | Fewer round trips for a new file, and a bound on the inodes that a mount keeps |
| [tree-sync](tree-sync.md) | A tag in the copy's metadata records the sync, and hash trees find the differences |
| [bulk-commands](bulk-commands.md) | A mark that any lease refuses keeps `sync`, a restore and `recode` from displacing files in use |
| [rekey](rekey.md) | Taking access back would copy each file with its versions under new keys. Not built |

## The mount

| Entry | Decision |
|---|---|
| [mount](mount.md) | `read` bypasses the page cache, one batch is in doubt at a time, and hard links are refused |
| [mount-session](mount-session.md) | A state machine for each file, and no inspection of a caller's registers or memory |
| [mount-leases](mount-leases.md) | The first write, truncation or lock takes the file's lease |
| [mount-atomic-writes](mount-atomic-writes.md) | A rewrite is one version, and a large one waits on the local disk |
| [mount-retention](mount-retention.md) | A save retains its parent, which replaces the guesses that copied files to the trash |
| [base-versions](base-versions.md) | Each process has its own base for a name, against which its save is checked |
| [mount-read-versions](mount-read-versions.md) | A request that continues a large read keeps that read's version |
| [mount-barriers](mount-barriers.md) | A lock records an epoch, which a read checks before it answers from a replaced version |
| [mount-paths-and-sizes](mount-paths-and-sizes.md) | The kernel caches no name, and a linked directory is a symbolic link |
| [mount-cached-paths](mount-cached-paths.md) | The mount answers lookups from cache leases |
| [mount-page-cache](mount-page-cache.md) | The page cache serves reads of pinned and retained versions |
| [mount-page-invariants](mount-page-invariants.md) | Only a probe resizes an inode for another client's change, and shared pages are revoked |
| [mount-asynchronous-calls](mount-asynchronous-calls.md) | Decline `FUSE_ASYNC_DIO`, because Linux does not say which requests form a call |
| [mount-concurrent-edits](mount-concurrent-edits.md) | Threads that call `fsync` share almost no commits, and no trial has changed that |
| [mount-caveats](mount-caveats.md) | Seven documented caveats of mounts and directories were fixed instead |
| [mount-and-ext4](mount-and-ext4.md) | A behaviour that ext4 shares belongs in the manual |

## Other interfaces

| Entry | Decision |
|---|---|
| [nbd-threading](nbd-threading.md) | One task for each connection, on one thread |
| [nbd-write-order](nbd-write-order.md) | Overlapping writes of different connections are ordered |
| [gateway-edges](gateway-edges.md) | An early HTTP response discards the remaining input, so that the client can read it |
| [python-package](python-package.md) | A calling thread takes over the event loop |
| [one-save-path](one-save-path.md) | Every interface saves through one call, which retains by default, and a lint refuses the others |
| [interface-gaps](interface-gaps.md) | What made the mount, `cp` and paths slower than the library, and each fix's gain |
| [mount-transfers](mount-transfers.md) | The changes for bursts, sequential transfers and sparse files, over loopback |
| [transfers-with-delay](transfers-with-delay.md) | The same across a network, where NBD now uses the mount's prefetcher |

## The store and the disk

| Entry | Decision |
|---|---|
| [share-store](share-store.md) | Format 1: fixed offsets and a log, not a copy-on-write heap |
| [copy-on-write-store](copy-on-write-store.md) | Write in place, because cleaning costs more than the second write |
| [store-format-2](store-format-2.md) | All shares in a few large files, with one checkpoint for all |
| [store-index](store-index.md) | Our own B+ tree, because redb did not notice a flipped bit |
| [migration-from-format-1](migration-from-format-1.md) | Copy into a durable staging, and punch holes behind it |
| [store-damage](store-damage.md) | A damaged log page loses only the shares in it, and a lost tail counts as a rollback |
| [descriptor-shortage](descriptor-shortage.md) | Nothing after a checkpoint's rename needs a descriptor |
| [log-allocation](log-allocation.md) | The log is allocated unwritten, and zeroed a little ahead in the background |
| [checkpoint-pacing](checkpoint-pacing.md) | The written part of a running checkpoint counts as free, so writers do not stall |
| [commit-isolation](commit-isolation.md) | Small edits overtake other files' bulk writes in the log |
| [disk-io](disk-io.md) | io_uring with direct I/O, and threads where that is unavailable |
| [non-blocking-requests](non-blocking-requests.md) | Prefetch, run the request synchronously, and read its data from an immutable view |
| [store-reads-and-edits](store-reads-and-edits.md) | An evicted tile leaves its groups' locations, so a cold read takes about one request |
| [record-and-leaf-caches](record-and-leaf-caches.md) | Servers cache what they write, in up to 1 GiB |
| [store-floors](store-floors.md) | The store's remaining misses, each with its floor |

## Transport, threads and CPU

| Entry | Decision |
|---|---|
| [transport](transport.md) | Our own frames over TLS, with one task for each connection |
| [transport-buffers](transport-buffers.md) | Spare buffers for each thread, our own TLS records with rustls's keys, and a new connection in place of a key update |
| [flow-control](flow-control.md) | Servers pace each caller and say that they are busy, so overload differs from an outage |
| [threading-model](threading-model.md) | A server runs on one event loop |
| [further-event-loops](further-event-loops.md) | A saturated server can move connections to further loops. It is off by default |
| [cpu-per-operation](cpu-per-operation.md) | The first CPU profile, and each change's gain |
| [edit-path-cpu](edit-path-cpu.md) | An edit's CPU against its floor. Deferred tree updates were built and rejected |
| [message-cost](message-cost.md) | What remains above the floor needs fewer objects for each request |
| [server-costs](server-costs.md) | Readers' pins stay in memory, and a version has one logged pin |
| [profile-guided-build](profile-guided-build.md) | The package is built with a profile, which saves 16% of a lone edit's CPU |
| [shared-collections](shared-collections.md) | Extent maps use `rangemap` and caches use `lru`, except the store's free space |

## Operation and upgrades

| Entry | Decision |
|---|---|
| [inventory-forms](inventory-forms.md) | Refuse a rack label or a setting that has two readings |
| [hosts-with-several-disks](hosts-with-several-disks.md) | One server for each disk |
| [wire-negotiation](wire-negotiation.md) | Negotiating a version for each connection failed as a way to upgrade |
| [access-log](access-log.md) | Servers count requests for each caller and file, and write the counts each minute |
| [credential-expiry](credential-expiry.md) | An expiry is checked on connections, not on records, and a renewal keeps the key |
| [quotas](quotas.md) | Servers would sum usage for each account, and refuse only creations. Not built |
| [feature-levels](feature-levels.md) | The roster has a feature level, and no process uses anything above it |

## Testing

| Entry | Decision |
|---|---|
| [model-check](model-check.md) | The model runs the production state machines, and mutations show that it can fail |
| [simulation](simulation.md) | The production code runs on one thread, with a seeded network and disks |
| [filesystem-simulation](filesystem-simulation.md) | Mounts are checked against a sequential file system, one call at a time |
| [fuzzing](fuzzing.md) | Mutate valid data, and then recompute its checksum or signature |
| [interface-load](interface-load.md) | One verified load generator drives every interface |
| [promise-check](promise-check.md) | An independent check of recorded histories on real processes |
| [mount-promise-check](mount-promise-check.md) | The same for mounts and directories |
| [fault-test-strictness](fault-test-strictness.md) | Each fault test that had become looser was restored or justified |
| [mount-test-strictness](mount-test-strictness.md) | The same for the mount's tests |
| [mount-tests-under-stalls](mount-tests-under-stalls.md) | Mount tests depend on no duration that a stall can exceed |
| [wire-fixture](wire-fixture.md) | The decoder drives a random search for every variant, and those frames are frozen |
| [stress-checks](stress-checks.md) | Verified load on real processes: saturation, slow servers, full and doubled grids, and a soak |
| [release-checks](release-checks.md) | The upgrade, the old manual and the package, checked before 0.2.0 |
| [unmerged-work](unmerged-work.md) | Attempts that are not in the product, and their state |

## Measurements

| Entry | Subject or result |
|---|---|
| [baseline](baseline.md) | The first build that ran on separate machines |
| [separate-machines](separate-machines.md) | The failures and wrong guesses of the first runs on real machines |
| [first-release-at-scale](first-release-at-scale.md) | 0.1.0 on 40, 150 and 600 machines lost nothing, and missed the latency targets |
| [scale](scale.md) | What grows with the grid, in a simulation of up to 1,000 servers |
| [release-comparison](release-comparison.md) | 0.1.0 against one-round writes and storage format 2, on one machine |
| [forty-servers](forty-servers.md) | The same changes on 40 servers |
| [measured-floor](measured-floor.md) | One machine against a program that does only the unavoidable work |
| [figures-of-0.3.0](figures-of-0.3.0.md) | Each run of the release beside two earlier builds and Ceph |
| [earlier-figures](earlier-figures.md) | The figures that those replaced, with round trips of whole programs |
| [peers](peers.md) | Every run against Ceph, and why the targets were missed |
| [cost-of-correctness-fixes](cost-of-correctness-fixes.md) | What the fixes of losses and wrong answers cost |
| [cost-of-fixes-after-60109dc](cost-of-fixes-after-60109dc.md) | What the fixes after 60109dc cost, most of all in SQLite commits, `sync` and edits below ten racks |
| [open-bugs-after-60109dc](open-bugs-after-60109dc.md) | Each loss, wrong answer and exposure that stays open, with what was tried and its expected failure |
| [where-the-time-goes](where-the-time-goes.md) | With 600 servers on one machine, they mostly wait for its cores or its disk |
| [cost-of-the-pacer-and-disk-cache](cost-of-the-pacer-and-disk-cache.md) | What faster repair and the default disk cache cost |
| [rehearsal-on-160-servers](rehearsal-on-160-servers.md) | The tail on 160 servers belongs to the clients' machines |
| [tail-on-forty-machines](tail-on-forty-machines.md) | The tail through two silent racks, liars and repair |
| [six-hundred-servers](six-hundred-servers.md) | 0.3.0 at the studio's size |
