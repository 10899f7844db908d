# Mount tests that had become looser

| Test | What had changed | Outcome |
|---|---|---|
| `environments`, in another PID namespace | It skipped eight tests | Three pass there, and now run in the short suite. Four are expected failures: an `open` or a rename from there names no caller, so all such processes share one base. One stays skipped. It expects a stale `sed f > t; mv t f` to succeed, which that mount rightly refuses unless Linux has reused a lock owner (3 of 12 runs) |
| The same | It runs one test at a time, one test starts its child early, and the copy test's writer is in the mount's namespace | A child's `close` before the first write [equals that of `: > file`](bugs/64-unfinished-rewrites.md). `indistinguishable_calls` has the expected failure, and `exits` checks that the old version is in the trash |
| The checker, on real mounts | It accepts `ESTALE` after another client's rename that extends a name | The earlier rule was wrong. All of a mount's programs are threads of one test process there, so any thread's read makes that rename a backup rename. In the simulation each is a process, and the checker rejects that error (`append_conflicts_only_with_another_clients_possible_backup_rename`) |
| The workload, on real mounts | It renames no file during the same process's rewrite | The earlier history was wrong: that rename acknowledges the writes so far, and was recorded as if it did not. The simulation keeps the race between two processes, and `rename_publishes_a_rewrite_only_if_its_process_takes_part_in_it` checks both cases |
| The log rotation test | Its refused append had moved from `.1` to `.bak` | It runs both. With `.1` the append succeeds, and the saver's removal of the backup must fail |
| The checker's `EINVAL` | It also accepted a link's rename onto its owner | That is the only correct result, and a test now requires it in that direction alone. A rename within one directory no longer counts as a possible cycle |
| The checker's stale saves | It ignored a creator's base | A new program creates a file and rewrites it later. The checker rejects a success after another client's append or edit |
| The workload's outcome of an update | Seed 149 failed: an `fsync` reported another descriptor's drop, and the update counted as never applied | The record was wrong. An update whose `close` succeeds must now be applied, whatever its `fsync` has returned |
