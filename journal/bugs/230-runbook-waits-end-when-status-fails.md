# 230: The runbook's waits ended when `status` failed

**Found by** a model tester of the operator's tools, as a lead. Its rank is 2.

**Symptom.** If `truckee status` failed without output, both `until` loops ended at once. A rolling restart then stopped the next rack before the previous one had caught up.

**Cause.** With no input, `jq -e` of jq 1.6, as in Debian 12, evaluates nothing and exits with 0.

**Fix.** The loops use `jq -en 'input | CONDITION'`, which fails if there is no input. The conditions are unchanged. `scripts/check-upgrade` has the same pattern, but `pipefail` protects it.

**Options.** `pipefail` would also wait for as long as `status` answers "No". That depends on other racks than the one that it waits for.

**Cost.** None.

**Test.** `scripts/check-runbook`, whose mock fails every other `status` call.
