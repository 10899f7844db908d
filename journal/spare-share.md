# A spare share for short reads

A read needs all six servers that it asks, and hedges only after 1.5 round trips. With bare TCP, one more server cut the 99th percentile
from 10 to 7 ms. `Client::set_spare_share` does that for reads of up to 64 KiB, unless another read of the file is in flight or over f
servers report a queue. It asks seven shares, four of them for blocks. Two send the proof, or its one sender would stay on the critical path.

| The studio's sizes, uniform offsets | Off | On |
|---|---|---|
| Simulated, each server stalling 10 to 20 ms a second: read p99 / p99.9, ms | 10 / 11 | 5 / 10 |
| Ten real servers, 1,000 reads a second: requests for each read | 6.0 | 6.8 |
| The same: kB received | 44 | 50 |
| The same: CPU of client and servers, ms, two runs on a quiet machine | 0.93 and 0.91 | 1.00 and 1.04 |
| The same: read p99 on loopback, ms | 2.3 and 2.0 | 2.0 and 2.1 |
| The same after emptying the page cache: device kB for each read | 54 and 62 | 73 |

It halves the tail where single servers stall, for about 11% more CPU and a quarter more device reads. It is off by default: the project's
figures are the tail of an edit and operations for each CPU-second, and it improves neither. Servers have CPU to spare at the studio's
load, so a load signal alone would have left it on exactly where that cost is measured.

On 20 separate servers at the studio's load, three alternating pairs of 20 s gave a read p99 of 17.4, 13.2 and 12.0 ms without it, and 14.7, 12.9 and 11.8 ms with it.
Edit p99 fell as much in the first pair, so no gain in the tail shows there. The median read was 0.1 to 0.6 ms faster, for 7% more requests.
