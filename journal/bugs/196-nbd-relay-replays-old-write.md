# 196. Behind a relay, a closed NBD connection's write replaces a flushed one

**Found by** a model tester of the admitted limits.

**Symptom.** A client closed a stalled connection, reconnected, wrote and flushed. The relay then delivered the old connection's writes, which replaced the flushed block.

**Cause.** The export learns that a connection is open from its TCP acknowledgements, and the relay sends those.

**Fix.** By default a write ends the right to write of every connection that was accepted earlier, and the export does not offer `CAN_MULTI_CONN`. The right ends when the write's header is read, and each write checks it after its predecessors have ended. `--shared` restores several writers.

**Options.** Displacing only the previous writer would miss a connection whose first write is the delayed one. Letting the latest write win would let that connection displace its successor.

**Cost.** `fio --numjobs` and `nbd-client -C` need `--shared`. `nbdcopy` writes through one connection without it.

**Tests.** `single_writer.rs` of the NBD crate. The tests with several writers now pass `--shared`, with their assertions unchanged. The reconnection in an outage and the loss of two racks run in both modes.
