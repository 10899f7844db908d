# A read-only mount commits empty versions

**Found by:** a model tester of merged fixes. The fix of bug 119 caused it. **Open;** no fix has been tried yet.

**Symptom:** After one killed holder, each new `--read-only` mount that took the lock committed a version to each file that it read. Another client's `write --if-version` then exited with 3.

**Cause:** That of [bug 248](248-shared-lock-blocks-reads-without-two-racks.md). The fence asks only whether the client has the write key.

**Next to try:** The same fix. Exempting read-only mounts would give them the late changes of bug 119 again.

**Expected failure:** `read_only_mount_commits_nothing_after_a_holder_has_died` in `crates/mount/tests/simulated/lock_fences.rs`.
