# Unmerged work, and failures under other schedules

## Attempts

None of this code is in the product. Only the last row's commit is in the history; the others were on local branches.

| Last commit | Content | State |
|---|---|---|
| None | Accounts and quotas | A draft |
| 6adfe073 | [`rekey`](rekey.md) | It compiles, and has never run. It deletes the old files |
| 3e3b943a | Catch-up at CPU saturation, which does not converge today; repair's floor of 7 MiB/s; the pacer's test bounds; stress scripts | The whole suite has not run |
| 3e4c03c5 | The limits of the mount's mix and large reads | Trials |
| 2a707b16 | A new server waits until witnesses have saved its first position, with a model | Reverted: its test failed 17 of 90 runs, because `local up` confirms new disks and so skips the wait |

## Failures while that wait was in the build

The wait shifted every simulated schedule, and until 2a707b16 made them vary between runs. These tests failed once on 901eb6a7.
The revert restores the old schedules, so it may hide their causes. None is diagnosed.

| Test | Failure |
|---|---|
| `copies_by_preempted_threads_have_one_fresh_version` | Seed 4: a copy through the page cache mixed the generations 197 and 215. [Fixed](bugs/new-copy-continues-from-undropped-pages.md) |
| `unused_extended_turn_neither_fails_a_write_nor_hides_an_outage` | An outage was reported after 47 s |
| `old_disks_break_no_promise_within_their_bound_and_raise_the_fork_alarm_past_it` | Two fork alarms in place of three, and no violation |
