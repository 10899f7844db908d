# Unmerged work, and failures under other schedules

## Attempts

None of this code is in the product or in its history.

| Last commit | Content | State |
|---|---|---|
| None | [Accounts and quotas](quotas.md) | A draft |
| 6adfe073 | [`rekey`](rekey.md) | It compiles, and has never run. It deletes the old files |
| 3e4c03c5 | The limits of the mount's mix and large reads | Trials |

## Failures under other schedules

A first attempt at the [wait for witnesses](bugs/83-server-starts-without-its-disk.md), 2a707b16, was reverted: its test failed 17 of 90 runs, because `local up` confirmed new disks and so skipped the wait.
It had shifted every simulated schedule, and these tests failed once on 901eb6a7. The revert hid the failures, and two were real.

| Test | Failure | Outcome |
|---|---|---|
| `copies_by_preempted_threads_have_one_fresh_version` | A copy through the page cache mixed two generations | [Fixed](bugs/new-copy-continues-from-undropped-pages.md) |
| `unused_extended_turn_neither_fails_a_write_nor_hides_an_outage` | An outage was reported after 47 s | [Fixed](bugs/31-distant-writer.md) |
| `a_removal_that_crashes_at_any_point_is_purged_without_a_walk` | A file that had still been listed was deleted | [The check was wrong](bugs/new-crashed-removal-finishes-late.md) |
| `old_disks_break_no_promise_within_their_bound_and_raise_the_fork_alarm_past_it` | Two fork alarms in place of three, and no violation | [The count was chance](old-disks-past-the-bound.md) |
