# Leases on a file's own servers

## The problem

Two mounts of 0.1.0 never spoke to each other. Each accepted writes and locks locally, and met the other only as a
conflict at `close`, whose result programs ignore. SQLite in WAL mode on two mounts lost 155 of 335 committed rows, and
156 increments under `flock` gave a counter of 122. The file protocol was right in both cases: it had reported the conflict
to a caller that was no longer listening. The refusal has to come before `write` or `flock` returns.

## Where the lease lives

| Option | Cost | Verdict |
|---|---|---|
| A record in the file's metadata | A version and ten syncs to acquire, renew and release. A reader has no key to write it | Rejected: shared locks through a read capability are needed |
| A lock service on the managers | A new availability dependency on the data path | Rejected |
| The share's durable control record | A log entry for each release and each shared lease, and a new stored format | Rejected, although it survives restarts with no grace period |
| Server memory, by quorum | 10 messages every 2 s for each leased file | Chosen |

Only the last was built; the others fell to the arguments above. Memory is enough because the lease is no part of the
safety argument. A quick restart of a whole grid would still hand a live holder's lock to a client that is polling for it,
so a restarted server takes only renewals for 3 s. Plain writes skip that wait: it would delay every recovery from a power
loss to protect a lease that the content condition protects anyway.

## How a server knows whose proposal it is

The first sketch added the holder to `Promise` and remembered which ballot it had admitted. That fails for a writer that
won its ballot before the lease existed, and after any restart. The credential cannot stand in, since two mounts on one
machine share it. A ballot already has 128 random bits, so half of them now name the client. No message on the edit's path
changed, the server keeps no state for unleased files, and a 0.1.0 writer is refused like any stranger. The client id is
the low half, so that it does not give one client a fixed priority in ties.

## A refused proposal is not a definite failure

We first assumed that ten `Leased` refusals end a write. They do not: with two racks down and two liars, four servers may
hold the proposal, and a later takeover would commit a write that was reported as refused. The writer has to close the
version, and a lease must not stop that. Hence the exempt ballot and the empty version. That version would fail the
holder's next commit under 0.1.0's rule (every version must be mine), so the holder's fence became the tree hash and size.
The same rule lets `chmod` commute with a save, which was a separate fault.

The mirror case is a dead writer's proposal on three unreachable servers. The new holder finds the version free, and a
later takeover by anyone finds three holders and commits it under the holder's feet. Fencing every acquisition would cost a
round and a sync. Waiting for the eighth promise rules the case out for free, also with two racks down, and the empty
version is needed only when it does not come.

## Renewal

Skipping the explicit renewal while proposals flow was tempting. An acceptance does not say whether the server knows the
lease, so after a rolling restart under a busy writer no server would have it. Renewals are always sent. For 3,000 artists
with three open files each that is 75 requests a second on each of 600 servers, against about 1,100 for the load itself.

Proposals at first extended their writer's lease as well. The file system simulation showed the flaw: an acquisition timed
out in a partition after the servers had granted it, its release was lost, and the client's later appends kept that
abandoned lease alive without limit.

## Racing writers

With 200 `write --retry` processes on one file, 0.1.0 failed many of them as "unavailable", naming healthy servers. The
backoff was capped at 500 ms and restarted for each lost version, so 200 rivals preempted each other about every
millisecond, and the 7 s timeout counted the rivals' progress as an outage. Now the backoff keeps doubling within one edit, up
to half the timeout, and each new version that the writer sees restarts the timeout. An edit gives up after 16 timeouts with
`Contended`, which is definite. With that alone, the last of 32 writers needed 17 s on an idle grid: its
ballot was always out of date after a long pause, and it took that for a rival and paused again. A ballot that follows a
pause now gets one immediate retry.

| Processes, writes of 4 KiB | Longer backoff alone | With the immediate retry |
|---|---|---|
| 32, 160 | 17 s | 5 s |
| 100, 300 | 36 s | 6 s |
| 200, 200 | 53 s | 5 s |

Every write succeeded in both columns. These are single runs of a development build on a busy machine.

A queue on the servers would be fairer, but ten servers see arrivals in ten orders, so it
needs its own agreement.

## A lagging liar hid a lease

In simulation seed 2490102, f + 1 honest shares refused a promise because of a lease, and W others promised. One of those was a liar
that never became ready. The writer examined leases only while it lacked W promises, so it timed out as unavailable instead of naming
the holder. It now also examines a credible lease while it waits for lagging shares or further reports. Lagging shares likewise no
longer count when it decides to wait for the expiry of a lease on at most f shares.

One case remains: a write that is already proposed takes no exempt ballot for a lease on at most f shares while W have promised.
That would let one liar abort a write during any slow catch-up.
