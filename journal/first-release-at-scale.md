# Release 0.1.0 on 40, 150 and 600 machines

The studio's load is 75,000 operations a second on 600 servers, or 125 for each. Truckee carried all of it through the loss
of two racks with no wrong or lost byte, and **missed the latency targets** on these machines.

| 600 one-core servers | Target | Measured |
|---|---|---|
| Healthy: edit / read p99 | 25 / 10 ms | 55 / 38 ms |
| Two racks down, six liars, repair: edit / read p99 | 25 / 20 ms | 112 / 58 ms |
| The same: requests over 1 s, errors other than conflicts | 0, 0 | 100 of 15 million, 0 |
| Afterwards | Nothing lost, ten shares each, liars named | Met; healed after 250 s |
| Four times the load for each server | p99 of 50 ms | Saturates at about twice the load |
| Throughput for each server, against 40 servers | 80% | 85% |

## Method

Each server ran on its own virtual machine with ext4, and 20 clients shared each four-core machine. The network is tunnelled
through those same cores, and has a **bare round trip of 2 to 3 ms**. Processors differ by up to 2x between machines and runs.

The load is [`truckee bench run`](../docs/bench.md#several-machines) in an open loop with the studio mix. Every byte is verified, and
every operation is recorded. Latencies are in milliseconds from the intended start, and include about 1 ms of timer delay.
Each row is one run. "Bare TCP" is the `bare_network` example of `truckee-bench`: the same messages at the same rate, with no
TLS, coding, disk or hedging, on the median client machine.

In the runs with failures, one file in 30 has 1 GiB and the others 16 MiB, all fully written. The busiest files get seven
times the mean rate, and some have four more readers or two racing writers. The failed racks go silent at once. The liars
falsify every answer in 15 ways, and the manager runs with `--repair-delay 20s`.

## 600 servers in 40 racks

3,100 clients on 150 machines offer 75,000 operations a second to 3,000 files. This build had no
[limit on a busy target's copy rate](#repair) and no [hold on reads](#past-saturation).

| Phase | Edit p50 | p99 | max | Read p50 | p99 | max |
|---|---|---|---|---|---|---|
| Healthy, 50 s | 13.1 | 55 | 541 | 7.2 | 38 | 463 |
| 30 servers without power and six lying, first 20 s | 13.2 | 67 | 1,376 | 7.0 | 39 | 295 |
| The same during repair, 180 s | 17.7 | 115 | 2,081 | 9.5 | 59 | 1,360 |
| Its worst 30 s | 23.8 | 199 | 2,081 | 12.8 | 86 | 1,360 |
| Afterwards, on 564 servers: 45,000 operations a second | 11.1 | 38 | 223 | 6.1 | 22 | 205 |
| Bare TCP, on 564 servers | 7.8 | 16 | | 5.4 | 19 | |

All six liars were quarantined within 97 s, and no other server was. Every file verified at the end.

| Healthy | Median server | 90th percentile | Highest |
|---|---|---|---|
| The machine's CPU | 57% | 78% | 97% |
| Of that, the server process | 20% | 26% | 31% |
| Peak memory | 92 MiB | 102 MiB | 146 MiB |
| Peak memory after repair | 127 MiB | 136 MiB | 269 MiB |

Bare TCP alone keeps the median machine 41% busy. The manager peaked at 59 MiB, and used a quarter of a core.

## What limits the latency

The hosts cap each machine's CPU time in periods of 100 ms, and charge their own work for it to that cap. Once a one-core
machine is about 60% busy, it stops for 15 to 40 ms in most periods of a burst that lasts 0.4 s and recurs every 2 s. The
bursts hit all servers together, so no quorum or hedge avoids them.

A real-time thread on 142 servers measured these stops: 2.4 to 3.6% of the time under Truckee, and the same bursts under
bare TCP with no Truckee process running. At 1.5 times the studio's load, bare TCP had an edit p99 of 45 ms and a read p99
of 77 ms. Truckee's own 20% of a core, and its disk traffic, are what push a machine from 41% to that threshold.

With two cores a server does not reach its cap. The server still answers on one thread. The remaining tail follows the CPU
time that hosts take from the client machines:

| 150 two-core servers, 790 clients, 19,000 operations a second | Edit p50 | p99 | max | Read p50 | p99 | max |
|---|---|---|---|---|---|---|
| Healthy, 30 s | 8.7 | 72 | 360 | 4.8 | 38 | 283 |
| Two racks down, four liars and repair, 140 s | 9.3 | 48 | 291 | 4.9 | 26 | 250 |
| The same, on the quarter of the client machines that lost least (under 3% of a core) | 8.3 | 22 | 139 | 4.4 | 12 | 113 |
| On the quarter that lost most (17 to 134%) | 11.8 | 77 | 291 | 6.2 | 42 | 250 |
| Bare TCP | 6.1 | 20 | | 4.5 | 18 | |

That run had one conflict and no other error. The grid has not been measured on dedicated hardware.

## 40 servers

200 clients have a file each. The first row is from another set of machines, with less contention on their hosts.

| Load | Edit p50 | p99 | Read p50 | p99 | Requests an operation |
|---|---|---|---|---|---|
| Studio mix, 5,000 a second, on the four-core client machines | 7.8 | 18 | 4.4 | 11 | 8.8 |
| Studio mix, 5,000 a second | 12.2 | 59 | 6.8 | 36 | 9.0 |
| Half edits, 2,500 a second | 10.6 | 51 | 6.1 | 29 | 13.0 |
| Edits of 512 bytes, 5,000 a second | 17.2 | 78 | 7.1 | 35 | 9.7 |
| Bare TCP | 8.2 | 31 | 9.2 | 62 | 8.8 |

## Past saturation

With two operations in flight for each client, the servers' machines are 94% busy:

| Servers | Operations a second | For each server |
|---|---|---|
| 40 | 10,711 | 268 |
| 150 | 37,794 | 252 |
| 564 | 128,767 | 228 |

Four times the studio's load for each server is more than these machines' network carries: bare TCP at 75,000 operations
a second on 150 servers has an edit p99 of 326 ms and a read p99 of 499 ms.

Offered 20,000 operations a second, 40 servers completed 12,400, with a p99 of 6 s. Clients held the other reads back and
refused them as unavailable, and no edit failed. Fifteen seconds later the grid served the normal load with no error. A
server's memory peaked at 351 MiB.

## Power loss

On 40 servers in 20 racks under 2,400 operations a second, with racing writers, the power was cut so that unsynced writes
were dropped: on one server, on two racks, and three times on the whole grid. Of 250,558 operations, 11% timed out or were
refused. No answer was wrong, and no acknowledged write to the 180 files was lost.

## Repair

A target copies at `move_rate`, and at a quarter of that while clients keep it busy. It reads about three times its rate
from its peers. [Capacity](../docs/capacity.md#time-to-heal) has the resulting times at 1.5 PB.

| One-core servers | Copy rate | Edit p99, healthy | During repair |
|---|---|---|---|
| 600 | 8 MiB/s | 55 | 115 |
| 150 | 8 MiB/s | 68 | 111 |
| 150, a noisier run with uneven placement | 2 MiB/s, the default when busy | 139 | 124 |

On 40 servers in 20 racks under 1,500 operations a second, with two managers, two racks were destroyed five times over,
until one file had none of its original holders. All 201 files were back at ten shares after each round, and a client with
the original roster found that file. No operation failed and no byte was lost; three of 390,000 took over a second.
