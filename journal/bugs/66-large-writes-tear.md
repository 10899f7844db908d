# Large appends interleaved, and a crash tears a very large write (partly fixed)

**Found by.** The model tester `known`.

**Symptom.** Appends of 3 MiB from two mounts were mixed in pieces of 1 MiB. A crash of the mount left the start of a write of
over 48 MiB.

**Cause.** Linux splits a call into requests of 1 MiB, and each append request was committed by itself without a lease.

**Fix.** An append request of over 1,020 KiB takes the exclusive lease, and keeps it until a shorter request, a release, or a
pause of a second. A series that has lasted half of the busy timeout releases it and pauses for 0.4 s, so that other appenders do
not fail. Unlike the prototype in `mount-atomic-writes.md`, it leaves small appends alone.

**What failed.** The end of a call of whole MiB cannot be seen. So a limit on the lease must sometimes cut a call, and without one
`dd bs=1M oflag=append` would exclude all other mounts. Each request is also committed before its reply, because it may be the
last. For the same reason the write of over 48 MiB stays open: holding it back would send every long copy through the local disk,
and would break the promise that writes reach the grid within seconds.
A first version also took the lease for requests of exactly 1 MiB. A model tester showed that four such appenders then failed each other with `EBUSY`,
so they take none, and a large append from a page-aligned buffer can still interleave.

**Cost.** A large append takes a lease, which blocks other writers for 12 s if its mount dies.

**Test.** `large_writes.rs` in `crates/mount/tests/simulated`, with two expected failures.
