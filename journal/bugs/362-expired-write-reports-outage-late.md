# 362. A write after a stopped clock reported an outage after 28 s

**Found** as a lead from the fix for [stopped clocks](118-stopped-clock-grants-held-lock.md), and reproduced in the simulation.

**Symptom.** A client's clock had stopped, and two to five of its file's servers were reachable. Its next write failed after 14 to 28 s instead of 7.

**Cause.** Each reachable server refused the proposal as expired. Each refusal started a new round with a timeout of its own, also after the previous one had failed.

**Fix.** A refusal starts no round after the operation's deadline. It costs nothing.

**Test.** `write_after_a_stop_of_the_clock_reports_an_outage_within_its_timeout`.
