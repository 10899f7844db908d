# Fencing the files that a lock protects

## The problem

A lock on one file protects others, and their servers know nothing of it. A proposal had an expiry, which stops late arrivals while clocks run.
It does not stop a takeover, which must repeat a proposal that may be decided. So a dead holder's write could apply under the next holder ([bug 119](bugs/119-late-change-under-next-holder.md)).

## The decision

The next holder decides the open version itself, as [the protocol](../docs/lease-protocol.md#changes-to-other-files) describes. The fence depends on no clock. The renewal before it still does in [one case](bugs/118-stopped-clock-grants-held-lock.md).

| Question | Options | Choice |
|---|---|---|
| When to fence | Always; after any lease that was not released; after one that had protected a change | The last. The first costs a commit for each file under each lock. The second would mark a shared asset for good as soon as one render node died, and every node would then commit to every file that it read |
| Who records that | The holder, in the lock file's metadata; the shares | The shares. The holder would need two commits for each lock, and the write capability |
| How | A new field and request; an entry in the existing lease record | The entry. The record is already durable, moves with the share and reaches clients in an inspection, so no layout changes. A bit of the claim's revision says that a lease protects changes |
| A flag or a count | | A count. With a flag, one crash would make each later SQLite transaction commit to each file that its mount reads |
| Where to fence | In the mount's read paths; below all of them in the client | The client, so that directories, decision records and Python need no code of their own |
| Forwarded directory changes | The committer rejects plans from before a fence; the holder commits them itself | The latter. It needs no new state in the directory |
| A holder without the key | A shared lease on each file that it reads; one that excludes no client | [The latter](bugs/248-shared-lock-blocks-reads-without-two-racks.md). A mount cannot tell which reads a lock protects, so the former would block the writers of every file and directory that it reads |

A transaction's decision is a protected change like any other. A holder that meets an undecided intent fences the decision record, so the coordinator must propose again, and its renewal fails.

## Wrong guesses

- The fence first ran inside the read. A lookup cancels speculative reads, so a file got two empty versions. It now has its own task.
- An edit first failed if one of its leases was released meanwhile. Any process's unlock would then have failed another's rename.

## What is not checked

The model's rounds are atomic, and it has no moves. Digests omit the count, so a share that returns with an old disk may not learn it, and counts against f.
