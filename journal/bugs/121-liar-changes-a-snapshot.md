# 121: A file in a snapshot changes, with one liar and two racks down (open)

**Found by** a model tester of the protocol.

**Symptom.** A dead writer's proposal is on three servers. Two are down at the first read, and the third denies it. A later recovery finishes it, and the second read differs.

**Cause.** The reader counts silent members as possible holders, but not the f that may lie.

| Option | Why it has not landed |
|---|---|
| Return a head only if all members answer without a stale proposal | Built and model-checked. Every read capability then fails on idle files while one server is down, and one silent liar can cause that |
| A stale body gets a new holder only with over 2f claims | A stale proposal on four of eight running servers blocks the live file, unless a withdrawal is added |
| The first option, with a durable record that all members have answered, made at a sweep or a read | It removes that cost once a sweep has run. It needs a new reply, a stored field and the model, and was not built |

**Test.** `snapshot_does_not_change_if_a_liar_hides_a_write`, an expected failure.
