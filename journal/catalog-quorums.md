# The catalog's quorums

**Problem.** Bugs [114](bugs/114-new-and-old-disks-vote-on-the-catalog.md) and [115](bugs/115-partition-leaves-files-out-of-a-snapshot.md) had one root: the catalog counted servers, and ignored which ones.
Two thirds of a grid can lack every copy of a decision, and the other third can hold a whole file.

**Choice.** One predicate, the *tolerable absence*: at most four servers, or two racks, or from ten racks on two racks and two servers. That is the fault model, and too few of any file's members to complete a write.

| Use | Rule |
|---|---|
| Acknowledging a change | The unconfirmed servers are a tolerable absence |
| A listing without a read quorum | The servers that answer exceed one by over two liars, so an honest one has each acknowledged change |
| A sync without a read quorum of synced servers | The silent and the suspected servers are one |

| Option | Verdict |
|---|---|
| Sync only from a read quorum of synced servers | A new grid never starts, nor do twenty servers that join ten |
| Otherwise wait for all servers | One server that was never installed blocks every snapshot |
| Sync at the server's start | Each of 600 servers would connect to all others, also in a grid that has no snapshots. So the first request starts it |
| An electorate that servers join by a decision | Exact, but it needs reconfiguration and new messages |
| Ask for each file's members before acknowledging | It visits every share, and the unreachable servers are the ones that know |

**No new message.** Any caller may now send `Store`, which casts no vote. A synced server answers with its state, a new one tells a peer `Done`, and a suspected one refuses.
A server of 0.3.0 answers `Forbidden`, after its catalog, and counts as synced. A server with a promise on its disk has synced before, so only one that was suspected writes a file.

**A trap.** An adopted candidate may be below the adopted promise, and its manager's retry would have counted that as a vote. A vote now needs the candidate's own ballot as the promise.

**Left.** An undetected old disk still counts as a liar. If a grid of at most four servers grows while all four are down, the new ones cannot tell it from a new grid.
