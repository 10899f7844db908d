# 223: The runbook could not install an earlier release

**Found by** a model tester of the operator's tools.

**Symptom.** `deploy_server` failed for an earlier package. The loop of "One rack at a time" went on, found each rack healthy, and ended with 0.

**Cause.** `apt-get install --yes` refuses a downgrade, and the loop ignored every exit code.

**Fix.** Each documented installation of the package passes `--allow-downgrades`. The loop runs in a subshell with `set -e`, and so also stops if `admin list` fails.
It does not set `pipefail`: `status` exits with 1 for the answer "No", which must not extend the wait.

**Cost.** A stale `~/truckee.deb` now downgrades a host without asking.

**Test.** `scripts/check-runbook`, which runs the manual's own blocks.
