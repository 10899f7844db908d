# The studio's load on 160 servers

The run on 600 servers waits until a rehearsal meets its targets: edit / read p99 of 15 / 12 ms when healthy, and 20 / 15 ms with two racks down, liars
and repair. This rehearsal, of commit d4f92c6 with a patch that logs slow edits, did not. [The manual](../docs/separate-machines.md#160-servers) has its method and totals.

## The tail belongs to client machines

In 70 to 80% of the edits over 14 ms, several replies or all of them arrived late and together, so the client's machine had paused. In 4 to 6%, one server alone was late.
A load of bare TCP, which ran between the healthy and the degraded part, predicts which machines those are. Each row has ten machines:

| Their bare edit p99, median | Healthy: edit / read p99 | Degraded |
|---|---|---|
| 6.5 ms | 15.7 / 13.1 | 18.4 / 14.2 |
| 8.1 ms | 18.2 / 14.3 | 22.3 / 16.9 |
| 10.9 ms | 21.2 / 17.7 | 23.6 / 18.4 |
| 16.2 ms | 38.4 / 32.8 | 69.6 / 54.3 |

Two machines had an edit p99 of over 110 ms, and their load generators' own timers were 10 ms late. The four machines with mounts had 22 / 17 ms when degraded, and
the four with NBD 25 / 21 ms.

So a larger run needs spare client machines, chosen by bare TCP beforehand. That is not enough by itself: of ten machines that were chosen so for 40 servers, three had
doubled their latency a quarter of an hour later. Bare TCP's read p99 is already above both read targets on the median machine.

## Cost of real file sizes

Each client machine uploaded about 45 MiB/s. Twenty files of 1 GiB on each would take eight minutes before any measurement, so most files here were much smaller.
