# Prefetch

## The problem

[Scattered reads moved 7 to 237 times their bytes](bugs/88-prefetch-amplifies-scattered-reads.md). Yet h5py needed 34 s for 24 MiB at 30 ms with read leases, because each small
read between its chunks was a miss. So the mount fetched too much for some programs and too little for others.

## Two regimes

By default each read waits for a freshness round, so a prefetch saves only the transfer time. On a LAN a miss is cheap in any mode. Both get a rule with a bound: **a run fetches half as many bytes
ahead as it has consumed.** Skipped bytes are subtracted, and its longest request does not count, since Linux splits an unaligned call in two.

A reader that needs no round and is at least 8 ms away loses far more by a miss than by a wasted block. It fetches 64 KiB around a miss, and the 8 MiB region at its eighth miss there,
by when the misses have cost about as much as that transfer. It stops once it has 32 MiB unused.

| Option | Verdict |
|---|---|
| Half for every request | Runs of twelve 4 KiB reads moved 1.84 to 1.90 times their bytes before TCP's headers, because a small read's own round adds 0.43. Requests under 16 KiB now earn a fifth |
| Blocks of 1 MiB at a distance | Not built. A traced texture has its directories in six places, and at 200 Mbit/s each block would take longer than its round trip |
| A block size that grows with the consumed bytes | Not built. A replay of HDF5 reads small index nodes all over the file before any data |
| Extending the window only after the freshness round | I kept this from the old code. 63 queued NBD reads then each fetched their own range, and sent 208 kB instead of 38. A miss now extends it at once |
| Steps of half the distance | The chunks were small enough to fail the same test by 1%. Three quarters passes it |

## Results

Twelve servers were behind a proxy with 30 ms and 200 Mbit/s, with `read_leases`. Each cell is one run on a busy machine, with a release build before and an optimized debug build after. Every result was compared with a local read.

| Job | Before: s; MiB received | After |
|---|---|---|
| h5py reads 200 datasets, 23.6 MiB | 33.98; 39.9 | 2.28; 26.6 |
| OpenImageIO opens a 15.8 MiB TIFF texture and reads a tile | 0.70; 0.12 | 0.28; 0.46 |
| The same with a tiled EXR | 0.16; 0.05 | 0.11; 0.14 |
| It reads the TIFF's first level | 1.55; 17.2 | 1.08; 17.8 |
| It reads a 2.7 MiB ZIPS frame | 1.22; 7.9 | 0.34; 3.1 |
| 15.8 MiB in calls of 1,000 KiB | 0.90; 18.9 | 0.87; 17.8 |
| 100 random 4 KiB reads of 128 MiB | 3.20; 0.48 | 3.56; **31.7** |

The last row is the price, and its 32 MiB are the most for one descriptor. It cannot be told from the start of the first row.

The EXR tile meets the target of three round trips, and the TIFF takes about nine. Each of its levels has a directory that names the next, so only fetching the whole file could reach three. That takes 0.7 s on this link.
