# Files created during a restart stayed short of shares

**Found by.** The model testers `admitted` and `history`.

**Symptom.** A minute after two racks returned, half of the files created meanwhile still had eight shares, and the next rack
stopped their writes. The runbook's rolling restart went on regardless.

**Cause.** The manager spread the refills over `--repair-window`, and `lagging_shares`, for which the runbook waits, omitted
missing shares.

**Fix.** A refill in place ignores the window, which exists to limit how many servers rebuild at once. `lagging_shares` includes
missing shares.

**What failed.** Nothing.

**Cost.** A wiped server is refilled as fast as its own pacer allows. The rolling restart needs a running manager if files are
created during it.

**Test.** `shares_that_a_restart_missed_are_lagging_and_refilled_at_once` in the manager's scenarios.
