# A killed lock holder published its child's rewrite

**Found by.** A model tester.

**Symptom.** A parent with an `fcntl` lock and its child, which was rewriting the file, were killed together. In all eight runs the prefix replaced the old version, and the trash had no copy.

**Cause.** An unlock ends a descendant's rewrite, and the check for a kill covered only a process that had used the writing descriptor. The trash copy was a step of that
process's `close`, so every other end of a rewrite skipped it: an unlock, another process's `fsync`, append or `close`, and the release.

**Fix.** A killed holder's unlock ends no descendant's rewrite. The function that ends a rewrite adds a copy request to its batch, and the commit makes the copy first. The commit no longer
goes on after `--busy-timeout` or a failed copy, so neither a crash of the mount nor full servers lose the old version. After the writer's own `fsync` the mount pins the old version, and copies it at a kill.

**What failed.** A first version copied after the writer's own `fsync` whenever the release took over 0.1 s. That copied complete saves, and `lease_adds_no_round_trip_to_an_edit` failed.

**Cost.** `> file` waits for the whole copy, which is 7 or 8 round trips for a small file and 14 for a mount's first. On full servers its writes fail with `ENOSPC`.
A descriptor that was opened with `O_TRUNC` and synced pins the old version until it is closed.

**Test.** `rewrite_ends` in `crates/mount/tests/simulated`.
