# A `writev`, and a large write beside other calls, were still split

**Found by.** A model tester.

**Symptom.** A crash tore a 100 MiB write at 48 MiB after another thread's write, and at any point after its `close`. It also tore a `writev`, and
other appends landed inside such a call. Appends through a second inode of the file on the same mount landed inside every large append.

**Cause.** [Bug 66's fix](66-large-writes-tear.md) expected a successor only after a request of over 1,020 KiB, but Linux also ends a request at 256 buffers.
Every acknowledgement ended the calls in progress, and so did a second range past 48 MiB. The kernel's lock orders only the appends of one inode.

**Fix.** Any request of 256 bytes or more may have a successor. An acknowledgement, a truncation to 0 and an append through another inode wait for the
end of such calls. `File::stage_extents` uploads any number of large ranges as one version. An append request of over 4 KiB takes the lease.
Descriptors with and without `O_SYNC` no longer share the inode's lock.

**What failed.** A lease for each append of 256 bytes or more covers every `writev`. But a 4 KiB append then took 5 round trips from its `open`, and
`lease_adds_no_round_trip_to_an_edit` failed. Each of three crashes of an appending mount also failed another mount's append with `EBUSY`, which would cost ordinary
logs their lines. So a `writev` whose first 256 buffers have at most 4 KiB can still be interleaved, as were 48 of 80 with 1,000 buffers of 10 bytes.

That threshold was tried again, since its round trips alone would be acceptable. A partition just after one mount's 4 KiB append then failed another
mount's append with `EBUSY`. That is worse than the bug. `partition_during_a_small_append_fails_no_later_append` has the case.

A third attempt took the lease only for a `writev` of 128 buffers or more, which it read from `/proc/TID/syscall`. It worked on real processes, and was
reverted: that file shows a caller's registers, which the mount must not inspect. The request itself equals that of a plain append.

**What else remains.** A crash can leave the start of an append or `O_SYNC` write of several requests. Bug 66 shows that no fix exists.
[Another fix](new-sync-writes-and-pages-cut-a-call.md) covers `RWF_SYNC` and mapped pages.

An append that holds the lease for longer than `--busy-timeout` fails other mounts' appends with `EBUSY`, which write nothing. That is the rule for any writer.

**Cost.** An append of over 4 KiB takes and releases the lease. At 64 KiB on a loaded machine, a debug build made 239 to 367 a second from one mount and 102 to 190 from four.
The previous release build made 447 and 336.
A crash during one blocks other mounts' appends for 12 s, and they fail with `EBUSY` after 5 s. A background commit or an unlock after buffered writes starts a thread.

**Test.** `large_writes.rs` in `crates/mount/tests/simulated`, with three expected failures, and `atomicity::other_threads_commit_no_part_of_a_large_write` in
`crates/cli/tests/mount`. On real processes, 67 of 80 records of 1,000 buffers were mixed before and none after. Through two inodes it was 16 of 16, and then none.

[138](138-append-offsets.md) has since lowered the threshold to 256 bytes.
