# The page cache for fixed versions

## The problem

Every descriptor had `FOPEN_DIRECT_IO`, so a repeated 4 KiB read under `--pin` took 92 us, and reopening an asset fetched it again.

## Options

| Question | Option | Verdict |
|---|---|---|
| `FUSE_AUTO_INVAL_DATA` asks for the attributes before each cached read | Drop that capability, as a prototype did | It is for the whole mount, and retained versions are on every mount |
| | A timeout of 1 s, only in replies through such a descriptor | Chosen. Each lookup ends it, so modes stay current |
| When may an `open` keep the pages? | If it pins the version that the last one did | Linux drops pages after the reply, so a second `open` could read the old ones first |
| | If the inode has only ever shown one version, and otherwise a lookup gets a new one | Chosen. Nothing needs an invalidation |
| The check of saves sees no cached read | Count each `open` as a read | It failed an existing test, whose process opens three versions, reads none and then edits |
| | Count a cached page as a whole read by each process that has the inode open | Chosen. A process with another base bypasses the cache, so that reloading clears a refusal |

## Results

On a busy machine, fio's median for a cached 4 KiB read was 0.8 us. A second sequential read of 256 MiB ran at 2,977 MiB/s, and the first at 892.

## Costs

The kernel's readahead now comes before the mount's, so the bound on wasted bytes does not cover `--pin`. A process that has read only a header under `--pin` must read all of a colleague's version before it saves.
