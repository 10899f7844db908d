# 217: `TruckeeDiskRolledBack` missed a server's second rollback

**Found by** a model tester of the operator's tools.

**Symptom.** A disk that drops writes at each power loss raised the alert only the first time.

**Cause.** `rollbacks_total` counts for one process, and a rollback comes with a restart. It was 1 before and 1 after, and the rule compared it with its value of an hour earlier.
`TruckeeDamagedData` had the same mistake: `increase` misses damage that a process finds before its first scrape, if the previous process had the same count.

**Fix.** Servers export `uptime_seconds`. Both rules fire if their counter has risen within their range, or is above 0 in a process that is younger than that range.

**Options.** No rule over the existing metrics is exact: a restart between two scrapes leaves no gap, and the new process's other counters may have passed the old ones.
A gauge of the last rollback's age, as the tester suggested, would have served only one of the two alerts.

**Cost.** A server of an earlier release has no such gauge, so its alerts last until it restarts. For the same reason the tester's script, whose samples are constant, says little about this fix.

**Test.** The two cases about restarts in `packaging/prometheus/alerts_test.yml`. No script ran that file before; `scripts/test` now does.
