# Where the snapshot catalog is decided

Two managers must never sign different catalogs with one serial. A server that holds the one without a snapshot frees its versions.

| Option | For | Against |
|---|---|---|
| A conditional write to an ordinary file, whose key the managers share | Reuses the file protocol, its model and its repair. A change needs only W servers | Every existing `manager.toml` needs the key. A revoked manager keeps it. Nothing arbitrates the file's creation on an existing grid, and an outage of its 10 members blocks all changes |
| The same, with a key derived from the grid's identifier | No new secret | Every client can derive it. Servers accept a signed root from anyone, so any client could delete the file, and with it the ability to change snapshots |
| **Paxos among all servers, with ballots that a manager's credential signs** | No new secret, no creation, no placement. Every server must store the catalog anyway | A second consensus implementation, with its own model. A change needs about two thirds of the servers |

The first design named the first option. The third was built. A change is three rounds to each server: promise, accept and store.

## Faults

The register has no sync after a restart, so a wiped or old disk counts as a liar until any process sends it the catalog. `testing/model/src/catalog_register.rs`
explores three managers exhaustively, and 12 servers at random, with roster changes. With Q = 8 it tolerates 3 lying, wiped or old servers, and finds two decisions at 4.

A manager that dies after its accept round leaves a proposal that the next change completes. So a snapshot can appear long after its command has failed, with that command's
time, and show the state at its completion. The command reports that as exit code 5.

## Delivery

| Option | Cost |
|---|---|
| Servers push a new catalog on every open connection | A burst of one message for each connection, up to 13 KiB each, mostly to idle clients |
| **It precedes the next message on a connection** | An active writer has one proposal refused for each snapshot, and retries without backoff |

A first version put the serial in the `Welcome` frame. Those 8 bytes shifted the schedules of seven tests with pinned seeds, so it is a frame of its own, which a grid without snapshots never sends.

## Found while building

- **A forged stamp.** A writer stamps with the highest root stamp that its process has seen. Any client can sign a root of its own file with the stamp 2^64 - 1, and every
  reader would then have spread that to other files, which no later snapshot would show changing. An observed stamp now counts only up to one past the catalog's serial.
- **A revoked signer.** New clients reject the catalog of a revoked manager, so their writes are stale. Managers and `admin credential revoke` sign it again, if over two servers vouch for it.
- **A full disk** could not replace the catalog's file, so it could not delete a snapshot. The file has two preallocated slots.
- **A deletion needs space** if it retains its parent. The model found the refusal on full disks, and it stays: the alternative drops a snapshot's version.
- Stamping in the client's driver missed empty versions and recovered sessions. It is in the writer's state machine, so the model covers it.
- A list keeps a deleted snapshot's entry until the file's next write, and `check --verify` tried to read it. Seed 3000000030 of the managed simulation found that. Readers now filter the list by their catalog.

## Cost for edits

[One snapshot in 16 s](../docs/snapshots.md#cost) raised the p99 of writes by 18%, and doubled their p99.9. Each of the 64 files has one first write, which is 2% of that run's
writes, and so lies above the p99. At one snapshot an hour they would be 0.01%. No run of an hour was made, and none separates those writes from the copy-on-write of later ones.

## What the simulations detect

A reader that takes a transaction's outcome from the live decision record shows half a rename. With that mutation, 8 of 150 seeds of the file system simulation found a file with
two owners or none. The 18 seeds of its test found none, so the directory tests pause a rename at each millisecond, and fail on it.
