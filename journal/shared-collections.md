# Extent maps and caches

The mount's buffered changes, its lock table and the client's write plan each split overlapping ranges by hand. All three now use `rangemap`.
It splits an extent by cloning its value, so a value holds a whole write with its offset, and readers slice it.

| Structure | Decision |
|---|---|
| The store's free space | It keeps its own maps. It needs a second index by length, and `rangemap` does not report what an edit has joined or split. Finding that out took two more searches: 1.5 to 1.7 µs an operation against 0.9 to 1.3, with 100,000 extents on a busy machine |
| NBD's write runs, and the client's list of data extents | They are no extent maps: nothing in them is ever split |
| Caches with an entry count | `lru`. The mount had a second library, and the proof cache had two generations of its own |
| The store's and the client's caches of bytes | `WeightedLru`. A cache that evicts by itself does not fit: the store's tiers share one capacity and summarize what they evict, and the client reuses the evicted buffer |
| Open files and directories | `HandleCache`. A value that has a handle must never be evicted, or one file would get two writer sessions |
