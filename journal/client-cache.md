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

Ten real servers on a quiet machine, eight files of 192 MiB, reads of the studio's sizes, and `--cache-size 0` against the default. Cells
are the means of two 5 s runs. A third is left out, because its host took the CPUs away.

| | Requests | kB received | Client CPU, us | Servers' CPU, us |
|---|---|---|---|---|
| Zipf, 8 x depth 16 | 3.4 to 1.8 | 45 to 23 | 135 to 109 | 104 to 69 |
| Uniform, 8 x depth 16 | 3.5 | 47 to 45 | 163 to 203 | Not comparable: the cached run was colder |
| Zipf, 1,000 a second | 6.0 | 45 to 31 | 371 to 404 | 456 to 430 |
| Uniform, 1,000 a second | 6.0 | 46 to 44 | 383 to 445 | 462 to 476 |

So it saves a quarter of the CPU where hits share rounds, and only bytes where each read has its own. A miss costs the client 40 to 60 us.
The slow runs end before the cache is full, so they include its page faults. The first version allocated each segment and kept each node
in the hash table, where lookups took a tenth of the client's CPU on uniform reads. Evicted buffers are now reused, and one entry holds
four levels; that step was not timed by itself. The copy of each missed segment remains. Admitting a segment at its second read would
avoid it, but would fetch each block twice.

A lone read is at its minimum of system calls: one send and one receive for each of six servers on both sides, and no timer call. Half
its CPU is the kernel's, and no function of ours takes over 1.2% of the client's. Only fewer servers, which needs a lease, would change it much.

## Admission

A full cache now admits a range at its second miss, by a table of 768 recent positions. A cache with room still admits at once, so a small
working set is fetched once. Two exports read one file at the same time, with the studio's sizes and uniform offsets. In four runs they took
285, 251, 261 and 244 us for each read without admission, and 258, 240, 236 and 214 with it. The hit ratio under Zipf offsets was not measured again.
