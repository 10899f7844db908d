# A full server cannot catch up on over 1 MiB of a directory

**Found by.** A model developer, as the limit of [an earlier fix](new-other-files-use-the-reserve.md).

**Symptom.** Three full servers miss 3 MiB of changes to a directory, which is 1.1 MiB of each share. While three other servers are down, `rm` in it
fails as unavailable. No data is lost, and `rm` works once one of those returns.

**Cause.** One write or catch-up may take at most 1 MiB of a store's headroom.

**Fix.** None.

**What failed.** An attempt let it take 32 MiB. The shares then caught up on 6 MiB of changes, but not on 7 MiB, because a longer catch-up goes through a staging.
Any bound only moves the failure: a share can miss more than a full disk has room for. A higher one also lets a few catch-ups take the space that
the removals in all other directories need, so the attempt was undone.

**Cost.** None.

**Test.** `full_disks::directory_stays_writable_after_full_servers_have_missed_over_1_mib` in the testkit's scenarios is the expected failure. The test
for under 1 MiB passes.
