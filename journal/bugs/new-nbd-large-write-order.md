# The large write of a closed NBD connection replaced a newer one

**Found by** a review of [the order of backlogs](new-nbd-backlog-order.md).

**Symptom.** A client sent a large write, closed its connection, and wrote the same bytes on another one. That write was acknowledged, and the large one then replaced it.

**Cause.** A write entered the order with its last byte. The end of the payload was still in the socket buffers when the small write arrived. It came within 200 ms
of the connection's last proof or before `NBD_CMD_DISC`, so it needed no [new proof](45-nbd-delayed-write.md).

**Fix.** A write reserves its range when its header is read. If the payload takes over 4 s, the reservation ends, and the write counts as a delayed one.

**What failed.** Nothing was tried and undone.

**Cost.** A client that stops within a payload delays the overlapping writes of other connections by up to 4 s.

**Limit.** A write whose header is itself still in the closed socket's buffers is a delayed write, and needs no proof within those 200 ms.

**Test.** `large_write_is_ordered_by_its_header` and `incomplete_payload_delays_an_overlapping_write_only_briefly` in `delayed_writes`.
