# `check --verify` took a minute to report an outage

**Found by.** A model tester, in one run.

**Symptom.** All servers became unreachable during a verification, which went on for 55 s.

**Cause.** Each range of a batch was requested from the shares that had answered when the batch began, and waited for them again.

**Fix.** A share that has failed gets no further range, and the verification ends once none is left. A silent server has one timeout.

**What failed.** Skipping failed shares alone took 10.1 s, because a repeated request outlasted the timeout.

**Cost.** None.

**Test.** `outage_reports::verification_reports_an_outage_within_ten_seconds`. It fails without the fix.
