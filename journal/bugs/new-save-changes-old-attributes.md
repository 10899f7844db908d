# A save changed the extended attributes of the version that it replaced

**Found by:** a model tester.

**Symptom:** After `cp -a` over a file, the retained version had the old bytes and the new attributes. A killed rewrite left the same mixture
as the file. An SMB overwrite destroyed the old version's streams.

**Cause:** `setxattr` and `removexattr` committed ahead of the buffered changes, which then retained the result as their parent.

**Fix:** A change by a process that is rewriting a non-empty file becomes part of that rewrite, as its `fchmod` does. The call still checks its flags
and the limits, and reads on that mount see it. Any other change first commits the complete overwrites. One by an unrelated process precedes an
unfinished rewrite, so a kill does not undo it, unless the rewrite has changed the same name.

**What failed:** Nothing else was built. Ending the rewrite at `setxattr` would publish an empty file at the start of each SMB overwrite. Retaining the
parent of the attribute change would take two retained versions for each save, and still leave the mixture after a kill.

**Cost:** A change within a rewrite is durable only with that rewrite, and a recovery directory does not hold it. A change before the truncation
or the first overwrite still belongs to the old version.

**Test:** `save_retains_the_replaced_version_with_its_own_attributes` and `overwrite_retains_the_streams_of_the_replaced_version` in
`crates/cli/tests/mount`, and `killed_rewrite_discards_only_its_own_extended_attribute_changes` in `crates/mount/tests/simulated`.
