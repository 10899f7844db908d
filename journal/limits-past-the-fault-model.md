# Limits that failing runs had added

[Rollbacks](../docs/rollbacks.md#limits), [recovery](../docs/recovery.md#limits) and [full disks](../docs/full-disks.md) state limits that were written after a run had
failed. This page gives for each a fix, an attempt that was undone, or two executions that no server can tell apart. The numbers are for 3-of-10 on ten racks.
`rollback_limits` in the testkit's scenarios has the expected failures.

## Fixed

| Limit | Now |
|---|---|
| Two liars and one old disk hide a durable root | [Four faulty holders](bugs/new-two-liars-vouch-for-an-old-disk.md) are needed, in any mix |
| W voters and an unfinished write leave a file unwritable and unrepaired | [Honest voters decide it](bugs/35-classic-proposal.md) |
| Three rollbacks during a move leave a file without repair | [Members that missed an epoch count](bugs/new-handover-ignored-non-voters.md) toward its handover |
| A version that full disks lack blocks truncation | [The file can be emptied](bugs/34-full-disks.md) |

## Attempts

| Limit | We built | It ended | But |
|---|---|---|---|
| Three faulty holders hide a write without a root | Only classic proposals | That expected failure | Every edit took two round trips, and 11 tests of round trips and messages failed. A classic root also needs W servers for a client's first read |
| Four old disks hide a write while three servers are down | Witnessed shares no longer vouch for each other | That failure, the one for five disks, and the one above | A grid that restarts with two racks down and one silent server never served. That is within the fault model, and six tests of `restarts` failed |
| A hidden write without a root raises no alarm | An alarm at five surviving acceptances | That expected failure | Ordinary races raised it: 193 of 200 retrying writers failed with `forked`, permanently |

The first two trade a loss that needs three or more faulty servers for an outage that needs at most two. The third destroys healthy files.

We repeated the second in the model, as T = N - L, which is the highest threshold that lets a grid restart without two racks:

| Model run, with ten shares | T = 7 | T = 8 |
|---|---|---|
| Stale reads with four old disks, in 10,000 seeds | 4 | 0 |
| Stale reads with five old disks, in 10,000 seeds | Not run | 4 |
| Blocked files in 4,000 seeds of `restarts`, where three servers are silent | Not run | 971 |

So it moves the bound by one disk, and no threshold ends the loss: T + W - N old disks always give the answers of a power loss. With T = 8, one liar keeps every file
of a grid that restarts without two racks unreadable for good, which breaks the promise about two racks. Waiting for silent members without a timeout is the same rule. Neither was kept.

## Indistinguishable executions

In each row the running servers have the same state and give the same answers in A and B.

| Limit | A | B | So |
|---|---|---|---|
| A write without a root | Eight accept, and the writer acknowledges and dies. Three lose it, and three are silent | The writer dies after two acceptances, and the servers lose power. Three are silent | In B the seven must serve. Two blocks rebuild nothing, so they serve the parent |
| Four old disks, three silent | Seven store a write. Four lose it, and the other three are silent | No write happened, and the seven lost power | In B they must serve the old version. Five old disks with two silent servers, and liars in place of old disks, are the same |
| Three undetected and two detected old disks, two silent | Seven store a write. Five lose it, and the other two are silent | No write happened. The grid restarts without two racks, and two disks were restored | In B the six intact servers must serve |
| A lost promise | Seven promise a ballot. Four lose that, and three are silent | The ballot reached only the silent three | In B the seven must accept a lower ballot, and acknowledge its write |
| No alarm | As in the first row. A rival takes the version, and the three return | The writer died after five acceptances, three of them on the silent servers | Five votes and no confirmation remain in both, and B has no fork |
| Reading either branch before the alarm | Six servers that answer are on one branch | No other branch exists | In B the read must return it |
| A fork is permanent | Each branch has one write. Only the first reached its writer's caller | Only the second did | Either choice drops an acknowledged write in one of them, so the choice is the operator's |
| A fork after an unacknowledged write | A root reaches one silent server, and five acceptors lose the proposal | The writer died after two acceptances, one of them on that server | In B the version must be free, so in A it gets a second root |
| A rollback to before a move | The new epoch acknowledges a write. Four of its seven holders lose their shares, and the other three lie or are silent | The new epoch wrote nothing | Fewer than R intact members cannot tell, so a read fails and only `salvage` answers |
| Reads of a version with under W copies | Eight accepted it, two of them liars that now claim to be full | Six accepted it, and four disks are full | A has acknowledged it and must return it, so B does too |
| The keys of W former members | They certify a losing body that five honest members hold and two liars claim. Three servers are silent | Those former members really decided it, and every voter adopted it | In B the seven must use the certificate. Certifying again in the new epoch would meet the same seven holders |
| Restarted servers wait with over two racks silent | Six restart, three of them on old disks, and the other three missed a write | Six restart after a power loss | Serving would be stale in A, so both get the error |
| Writes wait for a handover | Fewer than W old members have the new placement. The others and two liars answer a reader | The others are down | A write in the new epoch would be missed in A, so both wait |

If over f old disks leave a version of that ninth row with fewer than k blocks, no rule can rebuild it. Its parent would be a stale answer, so only `salvage` returns that.

## The harness

| It had become looser | Now |
|---|---|
| The planner rolls back only f disks under a rootless or hash-voted version | It still does in the bounded seeds. Both cases run as expected failures, and the unbounded seeds plan the first |
| The watcher exempted a run although every old disk had detected its rollback | It needs an undetected one. 149 of 500 seeds are exempt, where an earlier count was 214 |
| The simulated operator repaired files with an unfinished classic proposal | It does not |
| A hidden classic root counts as past the bound | Kept. Readers ignore a classic proposal, so without its root that is the second row above |
| Two scenarios had dropped four and five old disks among seven servers | They run as expected failures |
| Faults started only once all N shares existed | They start at once |
| Reads under a cache lease are exempt from an outage | Kept. The lease promises them an answer, and the checker still demands the latest version |
| `Contended` counts as a refusal | Kept. The checker demands that such a write is never applied, and a run with tolerable faults fails on it |
