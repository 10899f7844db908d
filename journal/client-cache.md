# The client's cache

## Problem

1,000 reads of 100 blocks fetched 1,000 blocks, each with a proof of 30 hashes. To build a proof, a share reads a whole group of 16
segments, and in a read of a fixed version all k shares did. The only cache served partial edits, and any foreign edit emptied it.

## Options

| Option | Verdict |
|---|---|
| Invalidate by the changes of each proposal | A reader sees only some proposals, and servers keep no log of them |
| Key everything by its hash | Never stale, but each edit leaves 30 dead nodes that evict live ones |
| Key by position, and store the hash with the entry | Chosen. An entry counts only where its parent names that hash |
| Fetch the proof, then the changed blocks | A second round trip for every changed block |
| Send a digest of the cached segments | Chosen. A share omits the records if they match |

The client puts its cached siblings back into the reply, and verifies the whole proof as before. That costs 30 hashes and needs no second
verifier. The writer adds its own proofs, so its edits keep the tree current. A hit decrypts nothing, so it checks the read key against
the metadata. Otherwise a gateway would have served one user's plaintext to anyone who knew the file's identifier.

## Results

1,000 reads of 100 blocks now fetch each once, and a foreign edit of two of them costs those two. In `message_costs`, the bytes for each
operation of the studio's mix fall from 67 to 46 KiB, and with uniform offsets to 62. The requests stay, because freshness needs them.
Only a hit that follows another read's round sends nothing.

Ten real servers, eight files of 96 MiB, reads of the studio's sizes, and `--cache-size 0` against the default. CPU is that of the client
and the servers in microseconds, from one 6 s run each on a busy machine:

| | Requests | kB received | CPU |
|---|---|---|---|
| Zipf, 8 x depth 16 | 3.6 to 1.7 | 49 to 23 | 299 to 242 |
| Uniform, 8 x depth 16 | 3.5 to 3.1 | 48 to 43 | 260 to 309 |
| Zipf, 1,000 a second | 6.0 | 46 to 29 | 1,483 to 1,301 |
| Uniform, 1,000 a second | 6.0 | 46 to 43 | 1,496 to 1,449 |

A miss is not free. The first version allocated each segment and kept each node in the hash table, where lookups took a tenth of the
client's CPU on uniform reads. Evicted buffers are now reused, and one entry holds four levels. The copy of each missed segment remains.

A lone read is at its minimum of system calls: one send and one receive for each of six servers on both sides, and no timer call. Half
its CPU is the kernel's, and no function of ours takes over 1.2% of the client's. Only fewer servers, which needs a lease, would change it much.
