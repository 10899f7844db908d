# With two of five racks down, a shared lock makes a mount's reads fail

**Found by:** a model tester of merged fixes. The fix of bug 119 caused it. **Open;** no fix has been tried yet.

**Symptom:** After `flock -s` on one file, reads of other files and `ls` gave `EIO` after 7 s. An earlier holder of that lock had been killed after an acknowledged save, or a rack had restarted during an unlock.

**Cause:** A share's count of unreleased leases never returns to 0, so every later client fences each file that it reads. A fence needs a write quorum.

**Why that fix stays:** Without it, a dead holder's write applies under the next holder. This is only a refusal.

**Next to try:** Fence only if the freshness round cannot exclude an accepted proposal above the root.

**Expected failure:** `shared_lock_leaves_other_files_readable_without_two_of_five_racks` in `crates/mount/tests/simulated/lock_fences.rs`.
