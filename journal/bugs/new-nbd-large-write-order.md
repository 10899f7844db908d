# The large write of a closed NBD connection replaced a newer one

**Found by** a review of [the order of backlogs](new-nbd-backlog-order.md).

**Symptom.** A client sent a large write, closed its connection, and wrote the same bytes on another one. That write was acknowledged, and the large one then replaced it.

**Cause.** A write entered the order with its last byte. The end of the payload was still in the socket buffers when the small write arrived. It came within 200 ms
of the connection's last proof or before `NBD_CMD_DISC`, so it needed no [new proof](45-nbd-delayed-write.md).

**Fix.** A write reserves its range when its header is read. If the payload takes over 4 s, the reservation ends, and the write counts as a delayed one.

**What failed.** Nothing was tried and undone.

**Cost.** A client that stops within a payload delays the overlapping writes of other connections by up to 4 s.

**Second case.** A write behind the large one in the closed socket's send buffer also arrived within those 200 ms. At 10 MB/s it replaced the newer write in 20 of 20 runs.
A write now needs a proof whenever it overlaps another connection's write of the past 200 ms. Two TCP connections that alternate on one block take 37 ms for each write
instead of 1.7 ms. Three that write random 4 KiB blocks of the same 64 MiB lost 40% of their rate, in one run on a busy machine. Unix sockets never wait.

**Test.** `large_write_is_ordered_by_its_header`, `incomplete_payload_delays_an_overlapping_write_only_briefly` and
`briefly_delayed_write_of_a_closed_connection_does_not_replace_a_newer_one` in `delayed_writes`.
