# Prefetch multiplied the bytes of scattered reads

**Found by.** A model tester.

**Symptom.** Random ranges, unaligned 1 MiB calls and strided reads after a header moved 7 to 237 times their size.

**Cause.** 128 KiB of consecutive reads started whole aligned mebibytes. Any offset inside the window continued the run, and skipped bytes counted toward its length. The two requests of one unaligned call looked like a run.

**Fix.** [Prefetch follows the consumed bytes](../prefetch.md). The three patterns now move 1.5, 1.2 and 1.5 times their size on the loopback interface.

**Cost.** A sequential read on a LAN reaches its full window after 48 MiB instead of 1. A distant reader with read leases, a pin or a mapping can still waste 32 MiB.

**Test.** `prefetch::scattered_reads_transfer_at_most_twice_their_bytes` in `testing/testkit/tests/scenarios`.
