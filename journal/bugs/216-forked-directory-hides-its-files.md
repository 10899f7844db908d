# No command reaches the files below a forked directory

**Found by:** a model tester of the operator's tools. **Open;** no fix has been tried yet.

**Symptom:** After `trust-disks`, saves of two different files forked their directory. `get`, `get --snapshot` and `salvage` then failed for an intact file below it.

**Cause:** `salvage` resolves a path with quorum reads. A directory below its read quorum fails in the same way.

**Next to try:** Resolve each name from a salvaged directory, with the same `--branch-of`.

**Expected failure:** `file_is_salvaged_through_a_directory_without_a_quorum` in `crates/cli/tests/salvage.rs`.
