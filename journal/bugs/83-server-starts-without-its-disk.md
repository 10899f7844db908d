# A server whose disk was not mounted started empty

**Symptom.** Five of ten servers started once without their disks. A file that was created meanwhile stayed unreadable, and an older one until `admin trust-disks`.

**Cause.** A missing store looked like a first start. The new store began a new generation, so the real disk then counted as rolled back.

**Fix.** A store has a random identifier, and the server records a copy outside the data directory. If they differ, it exits before it writes there or contacts a peer.
`server --confirm-replaced-disk` empties the record, which admits one start.

| Choice | Rejected | Why |
|---|---|---|
| The record is beside the roster file | Beside `server.toml` | That may be read-only. The roster's directory must already be writable, also under `ProtectSystem=strict`. If it is on the missing disk, the server cannot start anyway |
| An identifier | A marker without content | An empty store that the bug has left below the mount point would pass |
| A command that exits | An option of the running server | It would stay in a unit file and disable the check |
| New `server.toml` files have `initialize_at_first_start` | Recording the store at the first start after the upgrade, and nothing else | A reboot during the upgrade is a likely time for a missing mount |
| Local evidence first | Only asking the server's witnesses for its position | They are all down after a site's power loss |

**A reinstalled host.** The first fix left this case: the record is gone with the root file system, and the new `server.toml` permits a first start. The host's
files then equal a new server's, so only the grid can tell them apart. Such a server now asks its witnesses, and exits if one holds a position that it has signed.
If they are down it creates a *provisional* store, which takes no share, signs no position and is not recorded, until two thirds of them have answered. So its real
disk later needs no confirmation and does not count as rolled back.

| Rejected | Why |
|---|---|
| A command that formats each store | A deployment script would run it on the reinstalled host too, and every existing script would break |
| Waiting for the witnesses before listening | The servers of a new grid would wait for each other |
| Asking once, and starting if they are silent | Hosts that are reinstalled during an outage would acknowledge writes onto their root file systems |
| Waiting for all nine | One server that never starts would stop a new grid |

**A new grid that is killed at once.** Witnesses saved their table at most every 5 s, and a server took shares before it had sent any position. After a kill in the first
3 s no witness knew the server, so a reinstalled host started empty in 3 of 3 runs, and its real disk was then refused. A witness now saves a server's first position
before it replies, and the server takes no share and records no store until two thirds have replied so.

| Rejected | Why |
|---|---|
| Only saving at once | It narrows the window to one write, but a slow disk widens it again |
| Saving every position before the reply | Each server would replace and sync a file every second, and any position proves the store |
| No reply after a failed save | A grid whose disks are all full could not gain a server. Such a witness counts as a liar until its retry succeeds |

The first version waited on a tokio `watch` channel. That wakes its receivers in a random order, so equal seeds gave different traces.
The test on real processes also failed in 17 of 90 runs, because `local up` confirmed the disk of a new server, which skips its first start. The wait was reverted for that.
`local up` now leaves a first start unconfirmed, and returns once each new server has recorded its store. The test then passed 60 of 60 runs on an overloaded machine.
An operator who confirms a new server's disk still skips it.

**Limits.** The two quorums share three of nine witnesses, so two may lie or be reinstalled. A witness that was down gets the position a second after its start.
Once all have it: if six of the nine witnesses are reinstalled too or lie, and the other three are down, every answer equals that of a new grid with three servers not yet started, and the
server starts empty. So does a new server whose disk
was never mounted; it refuses once the disk hides that store. If the record cannot be written after the store has opened, the server warns and runs, so that a full disk can be emptied.

**Test.** `missing_disks.rs` in `truckee-cli`, `first_starts.rs` in the simulation, and `first_start.rs` in the model.
