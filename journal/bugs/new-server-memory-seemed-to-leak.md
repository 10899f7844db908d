# A server's memory seemed to grow without limit

**Found by.** A model tester's script, which expected at most 540 MiB.

**Symptom.** Scattered 4 KiB writes to sparse files raised a server's peak memory to 550 MiB, and it was still rising.

**Cause.** No leak was found. The 540 MiB date from caches of a fixed 192 MiB. They now [grow with the machine's memory](../../docs/capacity.md#memory).
Each row is one run with six servers.

| `max_cache_size` | Offsets | Highest peak after 204,800 writes | Later |
|---|---|---|---|
| Default | Random | 550 MiB | |
| 192 MiB | Random | 389 MiB | 489 MiB after 512,000 writes, and no more after 614,400 |
| 32 MiB | 100,000, repeated | 263 MiB | 265 MiB after 307,200 writes, and no more after 778,240 |

**Fix.** None in the server. With `max_cache_size = "192 MiB"`, the script passes with its old limit.

**What failed.** Nothing.

**Cost.** None.

**Test.** `budget_is_capped_and_yields_to_other_programs` in `truckee-server` checks the budget. No test in the repository measures this workload's memory.
