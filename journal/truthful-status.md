# A status that agrees with the clients

## Problem

With no inodes left, checkpoints failed, the logs filled and no request worked, while `truckee status` said yes. It counted
a share as a voter if its server listed it, and listing needs no disk write.

| Option | Verdict |
|---|---|
| `status` writes a probe file | It tests 10 of 600 servers, and needs space on a full grid |
| A server with failing checkpoints stops answering probes | Its files vanish from the counts, and the cause from the output |
| Servers report their failures in a new request | Chosen. A liar can deny a failure, but it can refuse votes anyway |

`ServerStatus` could not grow without changing a released message, so a probe is now two small requests. A server whose
checkpoint fails for lack of space also tells writers that it is full. They stop before the log fills, so reads keep working.

A failed catch-up counts at once for a disk error, and otherwise after 10 s: on a busy file, attempts fail routinely because
newer versions arrive.

## The same kind of fault elsewhere

I went through every way in which the scan could count a file as fine, or not count it.

| Case | 0.1 said | Now |
|---|---|---|
| More than N - W of a file's servers are full | Writable | Not writable |
| All ten holders of a file are down, in a grid of 24 | Yes, 0 files | No; beside healthy files, a yes that names the gap |
| Five holders down, and only two of the others have version 1 | An unfinished creation | A file; "unfinished" needs R answers |
| The placement's signer is revoked | Skipped | Not readable |
| A file without a version, whose servers were drained and removed | Could lose data, for good | Unfinished, once fewer than k live members are unheard |
| A server dies between two probes | Each audit counts a withheld block | No verdict, unless the server answers a probe just afterwards |

My first rule answered no whenever the unlisted servers could hold a file. An existing test showed the false alarm: ten dead
servers whose files were all repaired look the same.

Ignoring every unanswered audit would have been simpler, but a liar could then drop audits for free.

## Alerts

A comparison with an absent series is empty, so a dead manager resolved its own alerts. `last_over_time` alone would keep a
dead manager's last value firing beside a healthy second manager. The rules use it only while no manager is scraped.
`promtool test rules packaging/prometheus/alerts_test.yml` checks both cases.
