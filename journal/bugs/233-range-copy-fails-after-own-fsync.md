# 233. `copy_file_range` fails after the caller's own `fsync`

**Found by** a model tester of the fixes.

**Symptom.** A program that rewrote a file in chunks, and copied and synced each, got `ESTALE` with no other client.

**Cause.** The fix of [191](191-samba-mixes-two-versions.md) compared only rewrite times. The mount's own rewrite is readable before the commit that gives it a time.

**Fix.** The check also needs a change by another client after the copy's first version.

**Options.** Exempting every writable source would let a client that opens it for writing mix versions again.

**Cost.** A save through the same mount can mix into a copy, as on a local disk.

**Test.** `mount/samba.rs`: `copy_continues_after_the_commit_of_its_own_rewrite`.
