# 324. `credential issue` published a diverged roster

**Found by** a model tester of the operator's tools.

**Symptom.** `admin credential issue`, `renew`, `list` and `files` sent a restored directory's roster to the servers, which undid a revocation.

**Cause.** Only the commands that change the roster [compared it](new-diverged-rosters.md) first. But every connection delivers it.

**Fix.** The comparison precedes every `admin` command that opens a session.

**Cost.** One more connection to each server, and up to 1 s for a silent one.

**Test.** `every_command_compares_the_rosters_before_it_sends_its_own`.
