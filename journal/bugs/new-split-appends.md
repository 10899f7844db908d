# Appends and synchronous writes that Linux splits

**Found by** [earlier fixes](new-large-writes-still-tear.md), which left two cases open.

**Symptom.** A crash of the mount can leave the start of an append or `O_SYNC` write of several requests. Another machine's append can land inside a
`writev` append whose first request has at most 4 KiB.

**Cause.** A request has at most `max_pages` fragments, one for each page of each buffer. The mount asked for 256, so a higher `fs.fuse.max_pages_limit` had no effect.

**Fix.** The mount asks for 4,096, fuser's maximum, and Linux grants the lower of that and its limit. The mount need not learn the result, because it still expects a
successor after any request of 256 bytes or more. `max_read` keeps read requests at 1 MiB. With a limit of 4,096, a write of up to 16 MiB less a page is one request.
So is every `writev` of up to 8 MiB, whose 1,024 buffers add at most two fragments each. That ends the second case.

**Not tested.** The limit is system-wide, and was not raised on the shared test machine. Requests of 16 MiB have run only without a kernel.

**What remains at the default limit, and why.** The first request of such a call equals the only request of a shorter call, and Linux sends the second only after the reply.
So the mount must treat both alike until then.

- The reply acknowledges the shorter call, so the request must be durable, and a crash directly after it leaves the longer call's start. That call was never acknowledged.
  ext4 does the same: `stat` showed 2 MiB during one 104 MiB write, and `SIGKILL` then left 4 MiB, with `O_APPEND` and with `O_SYNC`.
- To keep the second request adjacent, other machines' appends must wait from the first commit on. So every append of 256 bytes or more would take the lease. A partition after
  any such log line then blocks all other appenders for 12 s. That was built twice, and failed their appends with `EBUSY`.

**Rejected from the kernel's source, without a trial.** Without `FOPEN_DIRECT_IO`, Linux joins the buffers in its page cache, and follows an `O_SYNC` write with an `fsync` request
that marks its end. But it then ends a request at any partly written page that is not cached, which splits ordinary small appends, and it serializes synchronous writes.

**Test.** `request_of_max_write_bytes_becomes_one_version` in `crates/mount/tests/simulated/large_writes.rs`, beside the expected failures.
