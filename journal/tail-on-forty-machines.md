# The tail through failures on 40 machines

## The question

Does edit p99 stay within 20 ms, and read p99 within 15 ms, with two racks silent, two liars and repair, **when each server has its own cores, disk and network?**
If not, which of the three costs most, and how fast does a busy target rebuild?

One machine cannot say. There, repair takes edit p99 to 1.8 times the healthy figure, but all servers share one scheduler and one disk, and a round trip takes 50 us.
The [latency pacer](repair-tail.md#ninth-shares-first-and-pacing-by-latency) may raise a target's rate from 7 to 36 MiB/s. It has never met a disk of its own or a network that costs CPU.

Forty two-core servers in 20 racks are the smallest grid in which two racks leave files with eight, nine and ten servers, and enough idle targets. Earlier builds have figures at that size.
Ten client machines offer the studio's load. One short run measures the build before this work, to find what sets its tail. A second compares the result with 6236483.
