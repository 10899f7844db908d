# What the faster repair pacer and the default disk cache cost

## Problem

The repair pacer's ceiling under load rose from 7 to 36 MiB/s, and mounts and exports got a disk cache by default.
Nobody had measured the pacer's p99, or whether the cache slows loads that it does not help.

## Method

6236483 ("before") and 6396db47 ("after") ran alternately, three times each, on an otherwise idle 32-core virtual machine. Both were release builds with
default client options. Servers, clients and the cache shared that machine, over loopback and on tmpfs. So no figure includes a disk or a network,
and a cache hit saves little. Each cell lists the runs in order. Every read was verified, and no operation failed.

| Load | Setup |
|---|---|
| Repair | 16 servers in 16 racks, with logs of 64 MiB and caches of 256 MiB. 48 files of 320 MiB. `truckee bench run --rate 2000 --duration 5s --warmup 1s --no-final-pass` runs healthy, after two servers are killed, and twice after a manager starts with `--repair-delay 0s --repair-window 0s` |
| Studio mix | `scripts/benchmark-interfaces BINARY --depth 16 --duration 5s`: 8 files of 64 MiB |
| Random reads | That script with one file and `--read-percent 100 --sizes 1024k --offset-skew 0 --depth 8 --no-final-pass`. Warm: 512 MiB for 3 s, after 2 s of warm-up. Cold: the first second on 4 GiB |

"No cache" is `TRUCKEE_CACHE_SIZE=0`. It always ran after the default, on a new grid.

## Repair

| | Edit p99 before, ms | After | Read p99 before, ms | After | Rebuilt before, MiB/s | After |
|---|---|---|---|---|---|---|
| Healthy | 8.6; 4.4; 4.4 | 4.7; 4.6; 4.3 | 4.9; 3.2; 3.0 | 3.5; 3.4; 3.3 | | |
| Two racks down | 6.7; 4.6; 4.5 | 4.6; 5.2; 4.9 | 4.0; 3.4; 2.9 | 3.4; 3.2; 3.2 | | |
| Repair, first 5 s | 10.6; 6.4; 6.7 | 6.3; 6.0; 6.1 | 6.2; 4.4; 4.7 | 4.5; 4.5; 4.7 | 94; 108; 107 | 271; 298; 272 |
| Repair, next 5 s | 11.0; 6.2; 7.1 | 8.3; 8.6; 6.6 | 6.3; 4.6; 4.6 | 5.1; 5.2; 4.5 | 112; 129; 127 | 172; 204; 197 |

Repair is 2.5 and then 1.6 times as fast, not five times. In the second window, edit p99 is 1.5 to 1.9 times the healthy figure, against 1.3 to 1.6 before,
so the target of 1.25 is still missed. The ranges overlap, and the first run of the old build was slow even when healthy. At most two moves had finished,
so the end of a repair, where [the tail was worst](repair-tail.md), is not covered.

With each server pinned to one core, the benchmark's own timeout of 192 s ended the new build's runs before any repair figure:

| | Edit p99 before, ms | After | Read p99 before, ms | After | Rebuilt before, MiB/s |
|---|---|---|---|---|---|
| Healthy | 8.6; 4.1; 3.8 | 3.9; 4.2; 4.3 | 5.8; 3.5; 2.7 | 3.1; 3.1; 3.7 | |
| Two racks down | 5.6; 4.7; 3.9 | 4.4; 4.5 | 3.9; 4.1; 3.2 | 3.5; 3.9 | |
| Repair, first 5 s | 13.7; 7.1; 7.2 | Not measured | 7.6; 5.4; 5.2 | Not measured | 88; 108; 117 |
| Repair, next 5 s | 17.9; 7.6; 7.1 | Not measured | 7.9; 5.2; 5.2 | Not measured | 111; 137; 139 |

## The disk cache

| | Before | After | After, no cache |
|---|---|---|---|
| Mix through the library, operations/s | 36,201; 35,642; 36,040 | 37,009; 36,951; 35,173 | |
| Its read p99, ms | 7.5; 7.6; 7.6 | 8.1; 8.3; 8.6 | |
| Its edit p99, ms | 12.5; 12.3; 12.7 | 10.8; 10.4; 11.8 | |
| Mix through NBD, operations/s | 30,515; 30,971; 30,564 | 29,411; 30,921; 27,912 | 30,802; 31,131; 29,815 |
| Its read p99, ms | 17.4; 17.2; 17.2 | 17.4; 16.1; 18.2 | 16.6; 15.6; 16.9 |
| Its edit p99, ms | 20.2; 20.0; 20.5 | 21.0; 19.5; 21.5 | 20.0; 18.4; 19.7 |
| Mix through the mount, operations/s | 15,115; 15,275; 15,334 | 13,576; 15,259; 12,884 | 14,267; 15,205; 13,868 |
| Its read p99, ms | 44.0; 42.5; 43.0 | 47.6; 42.5; 50.2 | 45.1; 42.5; 46.6 |
| Its edit p99, ms | 55.8; 54.3; 54.3 | 60.9; 54.8; 64.5 | 56.3; 54.8; 58.4 |
| Random 1 MiB reads through the mount, warm, MiB/s | 1,416; 1,421; 1,383 | 1,432; 1,482; 1,286 | 1,582; 1,518; 1,509 |
| Their p99, ms | 8.6; 8.6; 8.7 | 7.9; 7.6; 9.0 | 7.9; 7.8; 8.0 |
| The same, cold, MiB/s | 1,165; 1,306; 1,243 | 1,123; 1,014; 1,002 | 1,400; 1,231; 1,126 |
| Their p99, ms | 12.4; 10.4; 10.5 | 17.9; 20.0; 19.2 | 10.4; 12.8; 15.2 |
| Their client CPU, ms a read | 4.6; 4.4; 4.6 | 6.1; 6.5; 6.6 | 4.5; 4.6; 5.0 |

Within a run, the cache costs the mix 0 to 7%, warm random reads 2 to 15%, and cold ones 11 to 20%. The mount's median for the mix fell by 11%, and by 7% without
the cache. One run showed no loss, and in the slowest the virtual CPUs waited 22 s for the host, against 2 to 6 s in the others. So part of that may be noise.

The mount has 0.37 of the library's rate, against 0.43 before and a target of 0.85. Random reads miss their target of 2,500 MiB/s with and without the cache.
