# Migrating a store from format 1

A studio server holds 9 TB, and one share can be most of a small disk. The migration had to work with almost no free space,
resume after a crash anywhere, and keep little of the old code.

| Option | Free space | Old code kept | Verdict |
|---|---|---|---|
| Copy the store, then switch | 100% | The reader | Impossible at 80% full |
| Copy a share, then delete its files | The largest share | The reader | Fails for a full disk with one large share |
| Serve both formats and convert in the background | Small | All of it, with its blocking reads and checkpoints | No downtime, but two stores to keep correct |
| Copy into a durable staging, and punch behind it | A few units of 6 MB | A reader of about 800 lines | Chosen |

The price is downtime in proportion to the data. At 250 MB/s for reads and writes together, 9 TB take 20 hours (computed, not
measured). The grid tolerates two racks, so it stays available, but a large grid takes weeks to upgrade rack by rack.

## Resuming without a progress file

- The first plan was to resume at the end of the last staged run. That is wrong when a unit ends in a damaged subtree, which is
  staged as a bare hash and moves no cursor: the unit would be read again after it was punched, and good records replaced with
  damage. Comparing the staged hash of each unit with the old tree's hash needs no cursor.
- Punching only records keeps the old tiles, and the new slots are 2% longer, so one huge share would need 2% free. Punching tiles
  too breaks the replay of the old log after a crash, because an edit reads the tiles beside it. So replay notes the tiles that it
  reads, and those stay. The log's size bounds their number.
- Removing a share's files is not atomic, and half of them look like a lost share. Importing in order of file id settles it: a share
  is complete if the new store has a later one, and only then are its files removed.
- A full 0.1.0 store has 64 MiB of headroom, which is exactly the new log. Punching the dead part of the old ring makes the room.

## Evidence

`crates/store/tests/store/migration` has a store that 0.1.0's own code wrote from `scenario.rs`: four layers, grafts, accepted
proposals, removals and a log with entries. The expected state is what the same calls leave in format 2. With 8 MiB free beside a
15 MiB share, the migration takes about 700 disk operations. A crash before each, as a kill, with dropped writes and with torn
writes, each followed by a second crash, always ended in that state.

Ten 0.1.0 server processes were also killed under mixed small and staged writes to 216 MiB of files. Five of them were then killed
five or six times each while they started and migrated. Every file had its acknowledged contents, and all ten shares of the four
rewritten files verified.
