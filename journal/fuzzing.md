# Fuzzing

No input from a peer or a disk may cause a panic or an unbounded allocation. A release build aborts on a
panic, so one such input would stop a server.

## Design

Random bytes stop at a checksum or a signature, so `testing/fuzz` mutates valid data, and then recomputes the
checksum or signs again. Each target is a function of bytes. Most run the production code on the simulated
2-of-6 grid, because every defect in the store and the server was in code that used a decoded value.

An input fails on a panic in any task, with overflow checks on; on heap growth over the target's bound; or on
an operation that takes 15 simulated minutes. The grid targets also require that no healthy server stops, and that
no read returns wrong data. CI runs the first seeds of each target, and needs no fuzzing tool.

```sh
cargo run -p truckee-fuzz -- run --seconds 600 requests replies   # long mode; all targets by default
cargo run -p truckee-fuzz -- replay requests 38                   # a seed, or a file

cargo install cargo-fuzz                                          # coverage-guided; needs a C++ compiler
cargo run -p truckee-fuzz -- corpus http testing/fuzz/guided/corpus/http
cd testing/fuzz && cp ../../Cargo.lock guided/
TRUCKEE_FUZZ_TARGET=http cargo fuzz run --fuzz-dir guided -s none guided guided/corpus/http
```

## Executions

On a shared and overloaded machine: under 10 minutes seeded and 2 to 35 minutes guided for each target.
The peak is the highest heap growth of a seeded input.

| Target | Input | Seeded | Guided | Peak / bound, MiB |
|---|---|---|---|---|
| `server_frames` | A caller's stream, from the hello on | 69,000 | 264,000 | 4.0 / 8 |
| `client_frames` | A server's stream | 64,000 | 262,000 | 4.3 / 8 |
| `messages` | A request or response | 410,000 | 2,463,000 | 1.0 / 3 |
| `requests` | Signed requests with arbitrary fields, from a writer and manager | 5,600 | 6,600 | 19 / 64 |
| `replies` | Replies to the client, the manager and catch-up | 13,000 | 8,100 | 4.0 / 64 |
| `store_files` | Superblock, log, header, tiles and history, under a store | 226,000 | 247,000 | 1.2 / 8 |
| `server_files` | The same under a server in a grid | 19,000 | 6,900 | 3.5 / 64 |
| `control_record` | A share's control record | 8,500 | 5,800 | 3.5 / 64 |
| `directory_pages` | A directory's file | 6,700 | 21,000 | 2.7 / 64 |
| `nbd` | Handshake and requests | 11,000 | 62,000 | 32 / 64 |
| `http` | Requests with ranges and conditions | 16,000 | 121,000 | 5.2 / 64 |
| `capabilities` | A capability's text | 854,000 | 2,983,000 | 0.1 / 3 |
| `names` | Identifiers, paths and attributes | 443,000 | 670,000 | 0.3 / 3 |
| `config` | Server, client, authority, roster and credentials files | 72,000 | 117,000 | 0.7 / 8 |
| `inventory` | An inventory | 94,000 | 146,000 | 0.6 / 8 |
| `bench` | A manifest, a part or a size mix | 1,322,000 | 1,205,000 | 0.2 / 3 |

## Findings

Each fix has a test in `testing/fuzz/tests/regressions.rs`. The first five need a valid checksum on wrong data, so
bit rot does not cause them.

| Input | Effect | Fix |
|---|---|---|
| A log batch longer than the ring | Recovery allocated 4 GiB | The header counts as invalid |
| A batch position near 2^64 | Overflow in recovery | The same |
| A superblock's size, offset or position near 2^64 | Overflow in recovery | The copy counts as invalid |
| A stored share index of N or more | `get_standing` indexed past the members | The share is lost; in the log, the store does not open |
| A control record whose N exceeds its members | The repair task indexed past them | The share counts as absent |
| A promised ballot counter of 2^64 - 1 | The next writer overflowed to the creator's counter 0 | The counter saturates |
| White space in an entity tag (only guided) | A debug assertion in the `headers` crate | 400, or `If-Range` does not match |

Salvage read holes like data, so a root of 512 GiB exceeded the driver's 60 s. It now skips the holes that the sibling
hashes of a verified range prove. A separate tree walk would have needed its own fallbacks between holders and versions.

## The decoders of 0.3.0

The fixture had no retained version, snapshot or extended attribute, so no target reached their code. A second fixture has them,
and leaves the seeds of the first unchanged. Each target below ran for 80 s on three threads of an overloaded machine, without guidance.

| Target | Input | Seeded | Peak / bound, MiB |
|---|---|---|---|
| `history_requests` | Recorded requests of that fixture's clients, servers and manager, mutated | 520 | 13 / 64 |
| `history_replies` | Replies under `version`, `snapshot`, `log`, attributes, leases and repair | 970 | 5.5 / 64 |
| `history_files` | Its store, and the snapshot catalog's file | 1,200 | 5.0 / 64 |
| `change_sets` | The plaintext that a writer submits to a directory's committer | 2,200 | 2.9 / 64 |
| `caches` | A site cache's requests and replies, and the files of both caches | 4,300 | 6.5 / 64 |
| `released_frames` | A [frame of each variant](wire-fixture.md), at both ends of a connection (90 s on two threads) | 273,000 | 4.1 / 8 |
| `reports` | Access logs, a published status, and `sync`'s tag and tree level | 863,000 | 0.1 / 3 |

`messages`, `config` and `bench` gained the new messages, `cache.toml`, an expiring credential and the farm's loads. They, and the targets of
frames, requests, replies, store files and directory pages, ran again for as long.

No product defect was found, which is weak evidence at these counts. `store_files` exceeded its bound at seed 6758: a mutated pointer
made the store read a block of 8 MiB, which is its stated limit. The bound had been borrowed from the connections, and is now 9 MiB.

## Planted defects

`tests/harness.rs` plants three in a toy parser. Five were planted once in the product:

| Removed check | Target | Found by seed | Within CI's seeds |
|---|---|---|---|
| The frame limit, raised 32 times | `client_frames` | 57 | Yes |
| The NBD option limit | `nbd` | 90 | Yes |
| Overflow of a run's end | `requests` | 168 | No |
| The length of a branch page's child index | `directory_pages` | 187 | No |
| Salvage's check of a reported share index | `replies` | None of 6,300 | No |

The last needs one field of one reply, under one operation; it now has a direct test. So a clean run of a grid target
is weak evidence for any single field.

## Wrong guesses

- Mutating only next to non-zero bytes skipped every field that is 0, such as the stored share index.
- Running store files only under a grid did not find that index in 12,000 inputs. A store alone runs 40 times as many,
  and with extra weight on a header's own fields found it at seed 13.
- An apparent infinite loop was a task's panic, after which the simulation waited for six hours. The driver now reports
  the first panic.

## Not covered

TLS records, FUSE requests, the metrics listener, benchmark reports, `sync`'s records on a local disk, and replies to a staged upload.
A mutated catalog or status is not signed again. A panic on one of the disk cache's threads is printed, but fails no input. Directory pages
hold timestamps, so a seed of that target gives a slightly different input in each process.
