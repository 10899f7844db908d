# Steps after a staged upload were acknowledged and not applied

**Found by.** The model testers `stress` and `connectors`.

**Symptom.** `zero` or `set_size` on the edit of `stage_stream` returned `Ok` without effect. A write into it, or a large
append, was indeterminate on a healthy grid.

**Cause.** The plan keeps the staged segments whole, whatever follows. A second staging for a large append replaced the
first.

**Fix.** `File::commit` rejects a step that changes staged bytes, and the upload refuses records beside a staging that do not
fit inline. Both happen before anything is proposed. `stage_stream` also drops the staging of its settings.

**What failed.** Applying such steps would need the plaintext of staged segments, which the client no longer has.

**Cost.** None.

**Test.** `staged_edits` in the scenarios of `truckee-testkit`.
