# A read-only mount committed empty versions

**Found by:** a model tester of merged fixes. The fix of bug 119 caused it.

**Symptom:** After one killed holder, each new `--read-only` mount that took the lock committed a version to each file that it read. Another client's `write --if-version` then exited with 3.

**Cause:** That of [bug 248](248-shared-lock-blocks-reads-without-two-racks.md). The fence asked only whether the client has the write key.

**Fix:** A read-only mount takes version fences, with the cost that bug 248 records. Exempting it would have given it the late changes of bug 119 again.
A writable mount still commits one empty version to each file, since only that keeps a change unapplied after its unlock.

**Tests:** `read_only_mount_commits_nothing_after_a_holder_has_died` and `version_fence_refuses_no_lease_and_no_conditional_write`.
