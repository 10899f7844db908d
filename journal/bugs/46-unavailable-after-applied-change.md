# Commands exited with 4 after they had applied a step

**Found by.** The model tester `connectors`.

**Symptom.** `delete` and `trash restore` reported "unavailable", which promises that nothing is applied, with the name
already removed or restored. `rm A B`, `mkdir -p`, `cp -r` and `trash purge` could do the same.

**Cause.** Errors of the steps after the first visible commit were returned unchanged.

**Fix.** The library wraps them in `Error::Incomplete`. Commands of several steps record the first applied one, and then turn
a conflict or an outage into exit code 5.

**What failed.** Nothing was tried and dropped.

**Cost.** A `cp -r` to the grid exits with 5 once it has begun to copy children, also if none was applied.

**Test.** `outcomes` in `truckee-directory` starts an outage at each millisecond.
`refusal_after_an_applied_step_is_indeterminate` in `crates/cli/tests/command_results.rs`.

**After review.** A model tester found that an indeterminate first step of `rm A B` did not say that B remained. It does now
(`exit::tests::indeterminate_step_reports_the_later_steps`).
