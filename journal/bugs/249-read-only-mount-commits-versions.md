# A read-only mount committed empty versions

**Found by:** a model tester of merged fixes. The fix of bug 119 caused it.

**Symptom:** After one killed holder, each new `--read-only` mount that took the lock committed a version to each file that it read. Another client's `write --if-version` then exited with 3.

**Cause:** That of [bug 248](248-shared-lock-blocks-reads-without-two-racks.md). The fence asked only whether the client has the write key.

**Fix:** A read-only mount takes version fences, with the cost that bug 248 records. Exempting it would have given it the late changes of bug 119 again.
A writable mount needs an empty version, since only that keeps a change unapplied after its unlock.

**Writable mounts** each committed their own at first. The empty version now has a digest of the lock file and its shares' counts, in the field with which a writer withdraws its own proposal, so no format changes.
A holder that finds that digest in the latest root commits nothing, and a read-only one takes no version fence. It costs nothing.

**Left.** The first new mount after a real write fences the file again, and so does one that hears other shares of the lock file or holds other marked locks.
Version fences still cost a renewal every 2 s each while a member is down: a mount with 3,000 was seen at 62% of a core.

| Option | Why not |
|---|---|
| Every later version inherits the digest | It needs a new field in proposals and roots. This is the next to try |
| A part of the write identifier holds it | Too few bits against servers that choose their counts, and shares compare identifiers across versions |
| Skip the fence if no member holds a proposal | Only the expiry would stop a paused holder's proposal, so three clocks that step back would turn this failure into a wrong answer |

The model catches a fence that ignores the counts. Its 50,000 seeds did not catch a digest of only R - 1 counts, so that bound rests on the intersection with W alone.

**Tests:** `read_only_mount_commits_nothing_after_a_holder_has_died` and `version_fence_refuses_no_lease_and_no_conditional_write`, and for writable mounts `new_mounts_share_one_fence_for_each_dead_holder`.
`new_mount_commits_no_fence_after_a_write_that_follows_one` is an expected failure.
