# Large appends interleaved, and a crash tore a very large write

**Found by.** The model tester `known`.

**Symptom.** Appends of 3 MiB from two mounts were mixed in pieces of 1 MiB. A crash of the mount left the start of a write of
over 48 MiB.

**Cause.** Linux splits a call into requests of 1 MiB, and marks none as the last. Each append request was committed by itself without
a lease, and a series of other requests was cut at 48 MiB or after 5 s.

**Fix.** Linux holds the inode's lock for a whole call. A thread of the mount takes that lock, by removing an extended attribute through
the mount point, and so learns a moment at which no call is in progress. A background commit now ends only there or at a short request. An
append request of over 1,020 KiB takes the exclusive lease until then. A small append that leases have refused for a second joins their queue.

**What failed.** A first version guessed the end of a call from pauses, a time limit and the buffer's alignment. It cut slow calls, and
with aligned buffers four appenders failed each other with `EBUSY`.

**What remains, and why.** A crash can leave the start of an append or `O_SYNC` write of over 1 MiB. Its success is an acknowledgement, and
the first request of a 2 MiB call equals the only request of a 1 MiB call. The lock tells them apart only after the reply. Without a commit
before that reply a crash loses the acknowledged call, and with one it tears the other. [A later fix](new-large-writes-still-tear.md) covers `writev`
and calls beside other threads.

**Cost.** Each append of over 1,020 KiB takes and releases the lease, and starts a thread. One that lasts longer than `--busy-timeout` fails
other machines' writes with `EBUSY`, and one whose mount dies blocks them for 12 s. A single write of over about 192 MiB passes through the local disk,
and is committed in parts if that disk is full.
Failing a buffered part of over 128 MiB with `ENOSPC` instead was tried and withdrawn. Its batch can also hold complete calls, and dropping those is worse than a tear that only a crash makes permanent.

**Test.** `large_writes.rs` in `crates/mount/tests/simulated`, where `large_write_is_committed_whole_if_the_local_disk_is_full`,
`large_append_is_committed_whole` and `large_synchronous_write_is_committed_whole` are expected failures.
`atomicity::one_large_write_becomes_one_version` and `appends_from_page_aligned_buffers_do_not_interleave` in `crates/cli/tests/mount`.
