# Restarts with three silent servers

## Problem

The [rule against old disks](old-disks.md) let restarted shares vouch for each other only while the silent members fit in two racks.
Two dead racks and one silent liar are three. On ten real servers in that state, a restart of the other seven left 20 of 20 files
unreadable and unwritable, whether they restarted together or one by one. That is inside the fault model, and 0.1.0 served it.

## Options

| Option | Verdict |
|---|---|
| Any R answers, as in 0.1.0 | Three old disks hide a write. The mutation `WitnessedPeerCountsAsSynced` shows it |
| Any W restarted shares | A server whose witnesses are all down would count although nobody has checked it: `RestartedShareCountsAsWitnessed` |
| W shares whose servers have heard from over f witnesses | Chosen. One honest witness has then seen no lost position |
| The same, but only a witness that holds a position counts | Not built. Witnesses save every 5 s, so a young grid would block for good. It also gains nothing, since after one more restart they hold a position that proves as little |

The price is a lower bound. Four old disks that no witness exposes, beside three servers that missed the write, hold exactly what
seven servers hold after a power loss. They used to wait and now serve the old version, so the bound for a durable root falls from
five undetected old disks to 2W - N = 4. Three scenario tests expected that wait. They now run six servers, and a new one checks
both sides: three old disks hide nothing, and four raise the fork alarm on all ten servers within 2 s of the holders' return.

A server asked its nine witnesses once and then one a second. The first servers to start find none, and could have waited 9 s for
three answers. Each second it now also asks those that have not answered.

## A failed fetch

A restarted share used to skip any proposal whose fetch had failed once. So three old disks hid an acknowledged write that four
running servers held. The plan was never to skip a proposal that k members claim. That contradicts availability: two liars and one
honest holder make three claims, and a timeout does not show who lies. If W honest members answer and cannot supply the blocks, over
W - k of them lack the proposal. So the share retries below that count, and skips from it on. There the same liars could have
forced the skip by staying silent.

## Checks

The model has two new families, each run for 20,000 seeds without a violation. `restarts` demands a read and a write with three
silent servers after up to 20 power losses, and fails at seed 19 without the rule. `witnessed-old-disks` has three faults among liars
and witnessed old disks where roots are durable, and f with races, moves and fast proposals. On 3-of-9, 2W - N witnessed old disks break freshness and one fewer
does not, so the bound is tight. These are random runs: the smallest placement that shows the rule has nine shares.

After seed 218 the simulation had stopped planning old-disk faults past the limits. `--old-disks --unbounded` plans them again. A
watcher compares the votes in the ledger with the servers that are down or impaired, and notes the moment at which a decided version
has neither a root nor k holders among them. The history up to that moment must keep every promise. Afterwards reads must keep their
integrity, and if intact servers have synced two branches, every server must report the fork before any client asks. Of the first
2,500 seeds, none failed, 1,021 crossed the bound and 23 forked, each with the alarm. The watcher does not ask whether witnesses detected the rollback,
so it excuses too early; the bounded run, which no longer has a fourth old disk, keeps checking such seeds in full.

An acknowledged write that is lost before any intact server has its root raises no alarm. No second root exists to prove it.

## Two exemptions, reviewed

| Exemption | Excused too much | Now |
|---|---|---|
| A client without a quorum gets an acknowledgement, because another party decided its proposal | It applied once anybody had repeated a proposal of that version, even without success, and to writes of other files. Cutting the outage there also excused every concurrent operation | The version's first root must come from another party. The parts of the outage overlap, so only operations that enclose that write escape |
| A store that has lost both copies of a structure gets a new disk | Rot in two index pages excused a lost superblock, and any error at all at a start | The error must name the kind of structure whose copies have rotted |

## A dead writer's proposal on five servers

A directed test on real processes kills a writer after five of ten acceptances. It stops two holders, restarts the five
non-holders, and makes a third holder silent or lying. It demanded the previous version, and the grid often returned the new one.

The test was wrong. Take a second execution in which eight servers accept, the writer acknowledges, and three of the restarted servers
are on undetected old disks. That is below 2W - N, so the read must return the new version. Every running server has the same state in
both executions, so it must in the first one too. The write had no outcome there, which allows either version. A scenario now runs both.

The same test had hidden a real fault: with the third holder silent, the first read failed after 7 s in 3 of 7 runs.

| Wait for the silent holder | Duration | Now |
|---|---|---|
| The first inspection, while the peers still ask their witnesses | 2 s | Unchanged |
| A search for a newer placement, because those peers count as rolled back | 2 s | Skipped if W members answer in the same epoch and another is silent |
| The second inspection, which only collects roots, with its own search | Up to 4 s | 0.5 s |
| The fetch, if that holder answered before it paused | 5 s | Unchanged |

Ten of ten reads then succeeded, in 2.1 to 6.0 s on a busy machine. A shorter fetch would add margin. But a share may skip a proposal
after a failed fetch, so that would trade the bound on old disks for latency.
