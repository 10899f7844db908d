# A file in a snapshot changed between two reads

**Symptom.** A write reaches three servers, and then its client and two of those servers die. A snapshot is created, and a read returns the old bytes. The servers return, a recovery finishes the write
under its old stamp, and the same read returns the new bytes. The promise check found it in a fault run, and repeated it in 3 of 3 runs on 12 racks and on 6. No acknowledged write is lost.

**Cause.** The reader had a stale proposal recovered only if over f answers held it. It ignored that the silent members might hold it too. The design stated that limit, but two racks are a fault that the grid must tolerate.

| Option | Problem |
|---|---|
| Recovery never finishes a stale proposal | It may be acknowledged. Three visible holders, two silent members and two liars are a write quorum |
| Recovery skips it when all ten answers exclude it | The next outage of two other members makes it look possibly decided again, so the change only comes later |
| The reader tells the members that it has excluded the write | A reader has no key, so any client could discard a decided write. It needs signed reports that can be passed on, which the protocol lacks |
| Every read with over f silent members fails, or commits an empty version | On fewer than ten racks, no idle file of a snapshot could be read without two racks, or a farm's reads would write every file |
| **A reader that sees the proposal, and cannot bound its holders, commits an empty version. Without a write capability it fails** | A rare read writes, which is a conflict for a writer with `--if-version` |

The empty version is an ordinary write, so no voting rule changes. `unfinished_write_on_stopped_servers_does_not_change_a_snapshot_that_has_been_read` tests it.
The simulation makes the same write itself, so that its history has it. The model checks that a returned read is final if no member lies and at most f are silent, and its mutation
`SnapshotReadIgnoresSilentMembers` is the old rule.

## Open

The reader cannot see a write whose holders are all silent or lying. That takes three silent members or a liar, so on ten racks or more, two failed racks alone no longer cause it.
Such a read has the same answers as one of an idle file, so only the third or the fourth option could fix it.
`snapshot_does_not_change_if_all_holders_of_a_write_were_stopped` is its expected-failure test.
