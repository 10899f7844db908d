# A restore of an unrecoverable version was acknowledged

**Found by** a model developer, from a review of the restore's request, before any release.

**Symptom.** Eight shares knew that a retained version had rotted. Its restore succeeded, and so made that damaged tree the latest version.

**Cause.** A restore copies no data, so nothing read the blocks, and the request ignored the share's record of damage.

**Fix.** A share refuses to stage a version with known damage. Rot that no scrub or read has found yet still passes, as it does under any edit.

**Test.** `retained_shares::faults::version_that_is_known_to_be_damaged_cannot_replace_the_latest` fails without the fix.
