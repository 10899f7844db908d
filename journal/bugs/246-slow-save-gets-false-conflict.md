# A slow save with a short retention gets a false conflict

**Found by:** a model tester of merged fixes. The fix of bug 117 caused it. **Open;** no fix has been tried yet.

**Symptom:** With `--trash-retention 1h` and 120 KiB/s, each `put` of 256 KiB exited with 3, with no other client. With the default, a proposal would have to take 10 minutes.

**Cause:** A proposal that retains its parent expires with its stamp. The writer then decides that version with an empty body, and the edit's condition takes it for a rival's.

**Why that fix stays:** Without it, a paused client's save loses the replaced version. This is only a refusal.

**Next to try:** Advance the condition past the writer's own empty version.

**Expected failure:** `slow_conditional_save_with_a_short_retention_succeeds` in `testing/testkit/tests/scenarios/retained_shares/clocks.rs`.
