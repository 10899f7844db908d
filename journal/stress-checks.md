# Faults at saturation, slow servers, full and doubled grids, and a soak

## Method

`scripts/check-stress` runs verified load on real processes. Each row is one run of commit 58e11cbf in the dev profile, on a shared machine with tmpfs or loop devices.
The machine's other load makes latencies unreliable. No answer was wrong.

| Scenario | Result |
|---|---|
| Racks die and pause; a closed loop saturates disks of 200 I/Os a second | No error. The slowest operation took 14 s |
| The same with 14 servers on two cores | [Returned racks had not caught up after 90 s](#catch-up-at-saturation) |
| One disk at 5 I/Os a second, also beside two dead racks | No error. Edit p99 4.5 ms |
| One rack paused for 90% of the time, also beside a dead one | No error. Edit p99 4.0 ms |
| 12, 24 and then 48 servers | No error, also with two racks paused. 8.0, 9.6 and 17.8 `locate` requests for each file of a run |
| Disks of 1,000 MiB, about 90% full on average | 23 and 412 overwrites failed with "no space" in two runs. The first, on an overloaded machine, also had 167 unavailable operations |
| An hour of 500 operations a second, saves on a mount and pauses | No error. From minute 30 to 59, twelve servers went from 995 to 1,022 MiB of memory and from 811 to 825 MiB of space. The mount stayed at 32 MiB |

The soak's growth of 2 to 3% in half an hour is unexplained. A first one, with twelve files, grew by 13 MiB a minute. A share keeps its last 16,384 roots,
so the scenario now has four files, whose space levels off after the expected 11 minutes.

In the second full run, five disks were at their reserve, which begins at 93.75% of such a small disk. The manager moves no overfull share unless its target stays below 85%,
so nothing relieves them. That is not fixed. For a while the scenario stopped filling when the fullest disk had 90%, which hid the failure. It fills to a mean of 90% again.
Three runs of a release build on an idle machine then passed, each with one or two disks at their reserve, so the result depends on the random placements.

## Catch-up at saturation

The first scenario paused two racks 10 s after two others had returned, and 128 operations failed. That was four racks at once, so it now waits for the catch-up, under load.

| Cause | Fix |
|---|---|
| A large copy chose and pinned its version, and then waited a minute for its permit | It waits without a pin, and then chooses the latest version |
| Waiting shares could take the backlog's budget from the copying ones | They keep no backlog |
| A returned server copied shares that had moved away, and released them a moment later | A retired share's copy is cancelled |

These are three alternating runs of release builds on an idle 32-core virtual machine. Each server has a seventh of a core, and the timeout is 90 s.
The second row also has the changes of the next section; they were not timed separately.

| Build | Seconds until no file is degraded | Operations a second | Edit p99, ms |
|---|---|---|---|
| `466f65c6` | Over 90 in all three | | |
| With the three fixes | 70; 90; 91 | 4,271; 4,919; 4,605 | 533; 459; 508 |
| Also without the rebuild thread's nice value | 44; 44; 40 | 4,290; 4,491; 4,566 | 541; 520; 512 |

The load continued in each run. The 91 s passed only because its last poll began in time, so the scenario can still fail.

The nice value doubles the time, and stays for now: it was added for [the tail on one core below saturation](repair-tail.md#ninth-shares-first-and-pacing-by-latency), which this scenario
does not measure. The next step is to compare that tail with and without it, or to give a member's catch-up a thread of normal priority and leave moves on the niced one.

## The pacer's bounds

An unpaced copy must be three times as fast as a paced one, and a paced one must keep 7 MiB/s. Neither held in the simulator.

| Change | Idle; urgent; busy, MiB/s |
|---|---|
| None | 86; 89; 36 |
| Six fetches in flight instead of four. Not kept | 86; 83; 36 |
| Fetches rotate over all sources | 109; 92; 36 |
| Also, an urgent copy syncs after 1 MiB instead of 128 KiB | 109; 100; 36 |

The ceiling is now 32 MiB/s. Rotation made a catch-up through an 8 Mbit/s link take 83 s, where 50 is the minimum, so it applies only after a fetch of under 100 ms.
A copy that delayed edits ran at 5.6 MiB/s, because the pause after each write ignored the floor. That pause is now limited by it.

## Open

- **Slow disks on a mount.** In one run of `slow-mount`, with these changes, one write took 93 s. [An earlier script](bugs/96-saturated-disk-stalls-writes.md) gave 12.8 s. It is undiagnosed, and the parent commit was not run.
- **Repair stays at its floor.** On 40 machines, before these changes, edit p99 over 10 s was 8 to 14 ms during repair, and an active target rebuilt 5 to 9 MiB/s.
  Even without repair, 0.1 to 0.4% of durable replies took over 4 ms, and the pacer aims at 0.25%. It needs 24,000 undelayed requests to recover.
  Not tried: an allowance of 5 ms instead of 1, or a target above the fraction without repair.
- **Later passes** read in bursts of 250 to 360 I/Os in 100 ms on one disk, which is its limit.
- **A farm's reads** took a light client's edit p99 from 2.8 to 13.1 ms in `scripts/benchmark-tail`. A cached read frees its permit at once, so no window limits it.
  Not tried: one saturating connection for each turn of the event loop. Bulk writers at 309 MiB/s left it at 3.0 ms against 3.2, with a disk for each server.
