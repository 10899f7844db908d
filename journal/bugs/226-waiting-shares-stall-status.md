# Waiting shares stall `status` and the manager's scan

**Found by:** a model tester of the operator's tools. **Open;** no fix has been tried yet.

**Symptom:** After a power loss with four of ten servers still down, `status` took 131 s for 2,000 files. The manager's metrics said "Yes" for as long.

**Cause:** A share that waits for its peers reports itself as joining. The scan then makes a trial read of each such file, which retries for 4 s, 64 at a time. The metrics show the previous scan meanwhile.

**Next to try:** Make that read a single attempt, and export no answer from outdated counts.

**Expected failure:** `survey_is_prompt_while_restarted_shares_lack_their_peers` in `crates/manager/tests/scenarios/status.rs`.
