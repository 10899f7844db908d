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

**Limits.** If six of the nine witnesses are reinstalled too or lie, and the other three are down, every answer equals that of a new grid with three servers not yet started, and the
server starts empty. So does a new server whose disk
was never mounted; it refuses once the disk hides that store. If the record cannot be written after the store has opened, the server warns and runs, so that a full disk can be emptied.

**Test.** `missing_disks.rs` in `truckee-cli`.
