# Fault tests that had become looser

[The mount's tests](mount-test-strictness.md) and [the simulation](simulation.md) have their own records.

| Test | Outcome |
|---|---|
| `check` on slow disks had 700 ms instead of 2 s | Restored. It exposed [a bug](bugs/new-check-reports-busy-share.md) |
| The 10 s limit counted the fastest attempt | Restored: each attempt counts, and those tests run alone |
| Process tests had timeouts of 120 and 300 s, and retries | Restored to the defaults. Each takes four of the runner's slots, and they run first |
| The dense 1 GiB stream and the migration's crash sweep were ignored | They run |
| The prefetch guard had no test | `prefetch::read_is_not_cut_at_the_size_of_an_earlier_version`, which fails without the guard |
| The overload bound is 15 s instead of 7 | Kept. 512 reads may wait, which takes 13.8 s at that round trip. Refusals must be immediate, and an outage is reported within 8 s |
| The NBD kill sweep repeats up to 16 times | Kept. Each pass keeps its checks, and the repetition only reaches a rare outcome |
| On six racks, the second server is killed after the repair | Kept. Eleven shares cannot be current on ten servers |
| A liar need not be asked for blocks | Kept for the liar that refuses its first request. The upper bound is unchanged |

A model reviewer who had written none of them checked the four that are kept. It found these still looser:

- Seed 142 of the file system simulation no longer reached [its race](bugs/new-lookup-overtaken-by-own-rename.md). A directed test now does.
- No test bounds the round trips of a save that makes a trash copy, or the background syncs of `log-end`.
- The rule for earlier releases' two-round proposals is not in the model.
