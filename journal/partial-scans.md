# Repair and status without a full scan

## Problem

Only a full scan found a dead server's files or answered `status`: 12 s at 100,000 files, and most of a day at 500 million. The queue held 16,384 files, so repair then waited for the next scan.
Small shares moved at 118 a second on 12 servers.

## Status

| Option | Result |
|---|---|
| Show the manager's last full scan | It says "Yes" for days after a failure |
| The same, and "No" once any server has changed | A grid of 600 servers would never say "Yes" |
| The manager compares each pair of servers' digests | Busy files make them differ all the time, and 360,000 hashes name no file |
| Servers report counts by class | A liar's count cannot be checked, and files that only some members count are counted wrongly |
| List only the files that can be at risk, and take totals from the full scan | Chosen |

A file is at risk only if a member is suspect, a member differs from another or is unsettled, or two racks can block it when it is whole. The last case was missing from the first design, which kept such
counts from the full scan and would have missed a new weak file for days. A file that only some members select is completed from the others, so the usual rule of over f claims applies. Without that, one liar's
version number would have made a file unreadable in the count.

The manager leaves its signed status on nine servers, since `status` has no route to a manager. Three equal copies rule out a replay. It is not a part of the announcement, which servers store on disk.
Below 100,000 shares a scan takes about a second, so `status` still does it.

The price is the age of the answer. A share that a running server lacks shows only after a sweep, and the answer is "Unknown" from a server's change until a partial scan has listed its files.

## Moves of small files

| Change | Requests for each move, before | After |
|---|---|---|
| Members open their connections to each other once a second, not at each move | 72 | 0.5 |
| A tiny file is copied without a pin, unless that fails | 36 | 0 |
| In a long backlog, the manager does not wait for a small file's handover, and does not inspect again after a short copy | 167 | 130 |
| All requests | 312 | 172 |

A manager's credential is now verified once for each roster, which halves the signatures of a move. The slots, the start rate and a target's three small copies limited the rate before CPU did, so tiny shares take a part of each.
Applying that to every queue broke `--repair-window`, since all files started before the first had paced the next, and made rebalancing overshoot with 203 moves. It now needs a backlog of 256 files.

On 12 local servers and a loaded machine, single runs gave 128 moves a second before (3,000 files), and 416 (70,000) and 607 (24,000) afterwards. The servers' CPU time for a move fell from 27 to 13 ms.
The target of 2,000 is missed.

Each file still has its own Paxos round and handover: 81 of the remaining requests are members asking each other, each with two placements in both directions. A profile of a server shows about a quarter in signatures, and much of the rest
in copying and decoding placements. The next steps are one signature for a batch of decisions, and a handover that compares digests. Both change the protocol, and neither was tried.
