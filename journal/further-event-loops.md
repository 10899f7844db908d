# A saturated server uses further event loops

## Problem

One thread was a server's limit: 1,400 operations of the studio mix a second, 20,000 requests for 4 KiB reads, or 470 MiB/s. The targets were 2,800, 40,000 and 1,200.

| `perf` of the loop, on a busy machine | Kernel | Copies | Largest other items |
|---|---|---|---|
| The mix | 28% | 7% | BLAKE3 5%, allocator 4%, AES-GCM 3% |
| 4 KiB reads | 42% | 3% | Finding the share 3%, allocator 3% |
| 1 MiB reads | 31% | 15% | AES-GCM 15% |

The rest is flat. The kernel and the cryptography alone take 36 to 46%, so doubling one loop's rate would need over three quarters of all other work removed.

## Options

| Option | Verdict |
|---|---|
| Transparent huge pages | 3 to 8% less CPU on the loop in simultaneous runs. Not kept, because they raise resident memory |
| A work-stealing runtime, or threads for sockets | Not built. Each request would cross a thread, also on an idle server |
| A lock for each share | Not built. Handlers assume that nothing runs between two of their `await` points, and the simulation cannot find races between threads |
| Whole connections move to up to four loops while one is saturated, and one lock serializes the server's logic | Kept. An unsaturated server runs as before, and handlers interleave only as they did |

## Results

`scripts/benchmark-server` on tmpfs and an idle machine of 32 vCPUs, alternating with `6236483`. Jobs took 3 or 4 s, on cached data. Rates are for one server.

| Four servers, 1-of-4 | Before | After | Server CPU for an operation, us: before | After |
|---|---|---|---|---|
| The mix, operations a second | 2,670; 4,024; 4,167 | 4,215; 4,967; 4,894 | 289 to 552 | 612 to 684 |
| 4 KiB reads, requests a second | 36,800; 36,954; 38,246 | 112,063; 108,059; 102,820 | 81 to 84 | 83 to 96 |
| 1 MiB reads, MiB/s | 876; 894; 889 | 1,510; 1,520; 1,479 | 1,119 to 1,144 | 1,647 to 1,668 |

| Ten servers, 3-of-10 | Before | After | CPU: before | After |
|---|---|---|---|---|
| The mix | 1,461; 1,746; 1,837 | 1,867; 1,430; 1,774 | 625 to 965 | 864 to 914 |
| 4 KiB reads | 22,409; 22,479; 23,204 | 34,345; 26,792; 28,323 | 257 to 273 | 247 to 284 |
| 1 MiB reads | 540; 540; 539 | 532; 529; 481 | 1,710 to 1,735 | 1,858 to 1,985 |

The targets refer to the second table, and are missed there. Its first loops were only 49 to 63% busy afterwards, so the load generator or the machine is probably the limit. Only the first
table's ratios carry over: 2.9 for small reads, 1.7 for large ones, and 1.2 for the mix.

**The mix gains little, and takes up to twice the CPU at saturation.** On four racks the new build also sends a quarter more requests, probably its second round for each edit. An edit is hashed, applied and encoded
for the log under the lock, while the other loops spin for up to 50 us. That was not profiled. Next, hash records before the lock and encode batches outside it.

## The promise check

The first run with four forced loops failed on a [bug of the mount](bugs/new-sparse-copy-has-zeros.md). After its fix, a build of `8b17cf5` called `set_loop_count` with 4, 4, 3, 4, 1, 4 and 2 in turn,
every 0.7 s, so that connections kept moving. All three checks passed once with `TRUCKEE_PROMISE_DURATION=100s`, in 72 rounds of faults.

**Further loops are still off by default,** because their effect on the tail is unmeasured. Use at most half of the cores when turning them on: waiting loops spin, and
a two-core machine needs its second core for the network and the disk.
