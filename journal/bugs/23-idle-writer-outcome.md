# An idle writer's outcome could never be decided

**Found by** the model testers `history`, `protocol` and `mount`.

**Symptom.** A gateway or mount wrote a file once, and again after other clients had made 16,384 versions (64 before a deletion). On a healthy
grid the second write was indeterminate, and every `resolve` said "try again".

**Cause.** A session of any age proposed the version after its own head. Only that version's root tells who won it, and the servers had dropped
the root. Resolving reported that like an outage.

**Fix.** A writer whose head is over a second old, by `CLOCK_BOOTTIME`, reads the highest root from R shares just before it proposes. The check
follows the encoding, so it also covers a slow upload. Resolving returns the permanent `OutcomeUnknown` (HTTP 422, exit code 1, `EIO` in NBD) if the highest signed root
puts the version outside the history.

**What failed.** Counting `Superseded` refusals as a loss is unsafe: a rival may have committed the proposal from three shares. A new promise
at the start of the batch would cost a sync, and would miss the time that encoding takes. The first fix reported `Deleted` for an unconditional write whose
root a deletion had dropped. A model tester showed that others may have read that write, so it is now indeterminate, and resolves as unknown.

**Cost.** One more round trip, without a sync, for an edit that follows a second without a read or write of the file. A writer that learns of
over 64 versions and a deletion only from its proposal's refusals gets no definite error.

**Test.** `old_outcomes` and `paused_clients::applied_write_is_not_reported_as_deleted` in the testkit's scenarios.
