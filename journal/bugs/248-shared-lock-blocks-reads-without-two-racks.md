# With two of five racks down, a shared lock made a mount's reads fail

**Found by:** a model tester of merged fixes. The fix of bug 119 caused it.

**Symptom:** After `flock -s` on one file, reads of other files and `ls` gave `EIO` after 7 s. An earlier holder of that lock had been killed after an acknowledged save, or a rack had restarted during an unlock.

**Cause:** A share's count of unreleased leases never returns to 0, so every later client fences each file that it reads. The only fence was an empty version, which needs a write quorum and the key.

**Fix:** A [version fence](../../docs/lease-protocol.md#version-fences), which needs R shares. It also fixes bug 249, and the holders without a write capability of bug 119.

| Option | Why not |
|---|---|
| Fence only if the read meets a proposal | This was the first guess, and it is unsafe. The four silent servers may hold the proposal. A later takeover then sees four holders and four others, and must repeat it |
| An ordinary shared lease on each file | A reader under one lock would block every other machine's writes to each file and directory that it has read |
| Refuse only repeated proposals | A late first proposal would pass, with only its expiry against it |
| Fence one version | The dead holder may have decided an attribute change that the read misses, and proposed its successor. So it covers two |
| Use only version fences | They decide nothing. A holder that acts on the old bytes needs the change to stay unapplied after its unlock too |

**Cost:** After a holder's death, a later reader takes one lease for each file that it reads, and renews it for 12 s, or for as long as it has a lock while a member is down.
A write to such a file in that time first commits two empty versions, each with a new ballot.

**Tests:** `shared_lock_leaves_other_files_readable_without_two_of_five_racks` in the mount's simulation, and the scenarios in `lease_continuity/version_fences.rs`.
