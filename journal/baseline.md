# The baseline

The tag `baseline` is commit `905caaaa4107d02435fc6c7b5a8ca0568b9a108c`: the first build on which the
main job ran on separate machines. Only the segment codec had been tuned. Later speed work is measured
against it.

## First figures

Twelve one-core virtual machines, each a server in its own rack, and one four-core client. The network
is tunnelled, with a bare round trip of about 2 ms. One run of each.

| Job | Result |
|---|---|
| `put` and `get` of 1 GiB of random data | 8.6 s and 9.1 s; equal to the local copy after an unaligned edit |
| `truckee write` of 5,000 unaligned bytes, whole process | 47 ms |
| The file through NBD against the local copy, `qemu-img compare` | Identical |
| fio through NBD, 4 KiB at depth 1 | 134 writes/s (7.4 ms each), 301 reads/s (3.3 ms each) |
| fio through NBD, 4 KiB at depth 16, verified | 1,383 writes/s, p50 11.5 ms, p99 17.2 ms; 4,410 reads/s, p50 3.4 ms, p99 7.9 ms |
| Two racks cut off silently: fio at depth 1, verified | 116 writes/s, 308 reads/s, no error |
| The same: `truckee write`, whole process | 194 ms |
| `truckee bench`, studio mix, open loop, 1,500 operations/s from 60 clients | Edit p50 13.2 ms, p99 54.8 ms; read p50 7.1 ms, p99 38.4 ms; no error or violation |

On one machine, the demo's 4 KiB edit moved 27.4 KiB over the network.

## What it showed

- A `check` right after the 1 GiB `put` and `get` found one share of ten not current. We did not record
  its state.
- An edit at depth 1 costs two round trips and a read one, as designed. The tail under the studio mix is
  four times the median, far from the target of 25 ms.
