# `audit` trusted a forged row, and omitted or misdated accesses

**Found by:** a model tester of caches and guards.

| Symptom | Cause | Fix |
|---|---|---|
| One server repeated an invented line in ten subdirectories, and got `LOGS` of 10 | Every parent directory counted as a log | A source is an argument, or a child of the only one. A warning names a source with several directories |
| No row for files below a linked directory | The walk entered no link | It enters each once, after the owned tree |
| `--since` dropped the `lost` line of a gap that had begun earlier | The line had only a start | It has `end_time`. One from 0.3.0 has none, and is always shown |
| A restart during the gap discarded that line | It was only in memory | `gap.jsonl` has it. That file is created at the start, and overwritten in place |
| Accesses during a stall of the log's disk got the minute of its end | The table was dated when it was taken | The minute is part of each key. Past a bound, accesses count as lost |

**Wrong guess:** Counting one level below *each* argument, as first suggested. With `logs/*` the liar's directory is an argument, and its subdirectories count again.

**What remains:** A directory that was never writable can hold no gap file, and a server that stops during a stall writes nothing. Both lose lines as a crash does.

**Cost:** One clock read for each logged request. `audit servers caches` now counts two sources and warns; pass `servers/* caches/*`.

**Tests:** `audit_enters_links_counts_a_server_once_and_shows_an_earlier_gap` in `crates/cli/tests/audit.rs`. In `crates/access-log`, `gap_outlasts_a_restart_and_has_an_end` and
`accesses_during_a_stall_keep_their_minutes_or_count_as_lost`.
