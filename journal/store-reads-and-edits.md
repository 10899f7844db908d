# Cold reads at 9 TB, and the cost of an edit's tree

## Reads

9 TB has 5.7 million tiles of groups. Decoded, each took 4.9 KB, and the cache had 128 MiB, so a cold read took three requests.

| Step | Effect |
|---|---|
| A tile keeps 15 inner hashes, not 63, and recomputes eight on a path | 3.2 KB |
| The caches take up to 5/8 of the memory | Nearly half of the tiles fit in 16 GiB |
| An evicted tile leaves the locations of its groups, as runs | About 150 bytes, so all fit |
| Two of a read's three shares send no proof, and read only their slots | They need no tile |

`count_io` at that ratio measures 1.17 reads and 22 KiB for a share's read of the studio's sizes; whole groups were 36 KiB. A location is
known only once its tile has been read, so after a restart a server approaches that figure over hours.

Caching a whole group at its second use was rejected by calculation: the markers are so small that they would cover a third of uniformly read
data. A read now extends the group's cached slots to the range that covers both.

A fixed part of the total memory would be unsafe. Direct I/O leaves nothing for the kernel to reclaim, and ten servers may share a machine. So the
budget follows the available memory each second.

A read without a proof no longer notices a rotten leaf hash. The client rejects it, as it does a rotten record.

## Edits

An acceptance built a path of 14 to 20 hashed nodes for its payload, and the root then built the real one. The payload is now only its
subtrees, and the received records of a group share one allocation. In one simultaneous pair of runs on a busy machine, server CPU for
each operation of the mix fell from 1,378 to 1,325 us, which is within what such pairs vary.

Deferring the remaining path to a batch was designed and not built. A share could then not check a root against its tree when it applies it, and a
damaged tile would surface only after it had reported the version as applied, so it would have to take versions back. Each read with a proof would force the
batch anyway. In the profile of one of 40 servers, grafting, following links, single hashes and freeing nodes were 2.4% of the CPU, reads
included, and all small allocations another 2.3%. That bounds the gain, and a [later trial](edit-path-cpu.md) found none.

## Not changed

The mix still writes 8.3 bytes for each byte and a deleted file keeps about 2 KB on each server, for the reasons in [store-format-2.md](store-format-2.md).
