# Extended attributes block a truncation while a version lacks W holders

**Found by:** a review. It is open.

**Symptom:** On a grid that has filled up in the ordinary way, `truncate -s 0` frees a file's space and keeps its attributes. It fails with "no space" only
[until W shares store the latest version](../../docs/full-disks.md#until-w-shares-store-the-version). In a simulation, a killed writer's proposal reached 1 to 9
of ten shares and the other disks were full. The truncation was refused with 6 holders, and succeeded with every other count. A deletion always succeeded.

**Cause:** The attributes are segments of the file's tree, so the new version needs blocks. A share that is behind can vote only for a version without any.

**Fix:** None. Neither option was built:

| Option | Objection |
|---|---|
| Truncate without the attributes, and store them again in a second commit | A crash or another refusal between the two loses acknowledged attributes |
| Send the attributes' blocks with the truncation | The store takes only a proposal that follows its data. It needs a new acceptance rule, in the model too, and room on a disk that may have none |

**Test:** The two `ftruncate` tests with extended attributes in `crates/cli/tests/mount/capacity.rs`, and
`truncation_keeps_extended_attributes_or_is_refused_after_a_proposal_has_missed_full_disks` in the testkit's scenarios.
