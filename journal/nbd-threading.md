# The NBD export: one task a connection, on one thread

CPU time for each operation is a main goal, and waking another thread costs more than an edit's
cryptography. So a connection is one task that parses requests, polls all of them and writes the ready
replies with one vectored write. The open question was the runtime under it.

fio's nbd engine on a Unix socket, a fully written 512 MiB file, 12 local servers, release build. Each
cell is the median of three alternating 2 s runs. CPU is the export process alone, with the client
library and TLS. The 32-core virtual machine had a load average of 32 to 88 from other work, so the
rates are far below its capacity and only the comparison counts.

| Job | CPU an operation, 1 thread | 4 threads | Operations/s, 1 thread | 4 threads |
|---|---|---|---|---|
| 4 KiB read, depth 1 | 131 us | 396 us | 3,078 | 1,669 |
| 4 KiB write, depth 1 | 1,033 us | 1,587 us | 243 | 94 |
| 4 KiB write, depth 64 | 70 us | 86 us | 3,936 | 3,772 |
| Studio mix, depth 16 | 231 us | 272 us | 1,464 | 940 |
| 1 MiB read, 4 connections x depth 8 | 1,968 us | 2,825 us | 306 | 431 |
| 1 MiB write, 4 connections x depth 8 | 5,612 us | 8,165 us | 40 | 31 |

Four threads cost 1.2 to 3 times the CPU in every job, and only large reads gained. The large-write rates
overlap (7 to 65 against 28 to 67), and one task encodes all writes of a file anyway. One thread is the
default, and `--threads` remains for copying an image out.

## Exclusive writing

The first design, an exclusive handle on the version that `get_status` returns, had two flaws. Each
would have failed an export for good with no rival present:

- A killed export can leave a proposal that the next export's first write completes, which looked like
  another writer's version. A takeover without a version (`File::settle_writes`) was not enough: it can
  miss a proposal that 3 shares hold, which a later takeover commits. The export now commits an empty
  version first (`File::fence_writes`). The cost is that starting a writable export fails a running one.
- Resolving an indeterminate write can commit an empty version, which the handle did not record as its
  own. The first partition test passed even with that fix removed, because the simulated network
  delivered the proposal late instead of losing it. The test now also resets the connections.

After a rival's write, reads go on and return the latest version. Failing them would shield a guest from
foreign data, but its writes already fail, and the disk could then not be copied out.
