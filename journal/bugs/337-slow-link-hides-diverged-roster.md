# 337. A slow link hid a diverged roster

**Found by** a model tester of the operator's tools.

**Symptom.** After a loss of packets for 0.9 s, `admin` published a diverged roster with exit code 0, and a revoked credential read again.

**Cause.** The [comparison](new-diverged-rosters.md) waited 1 s and took silence for agreement. The push then waited for the whole timeout.

**Fix.** If no server answers within 1 s, the comparison waits for the whole timeout.

Servers that are silent for all that time and answer the push directly afterwards [refuse the roster themselves](352-roster-lowers-the-feature-level.md).

**Cost.** A command takes one timeout longer while every server is silent.

**Test.** `comparison_of_rosters_waits_for_servers_that_answer_late`.
