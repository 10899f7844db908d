# Trims on a full grid made every checkpoint fail

**Found by** the model tester `store`.

**Symptom.** After 8,192 small trims on a full grid, checkpoints failed for good on all servers, so deleting files freed nothing.

**Cause.** Only records reserved space. A checkpoint also writes much else before it frees anything:

| What | Now |
|---|---|
| The rest of a group that gets a hole, and the tiles above it | Reserved when the proposal is accepted, and held until its root arrives |
| The same in a catch-up | Reserved. A copy that does not fit goes through a staging, which frees the applied version as it goes |
| Headers, index pages and history blocks of many shares | Counted in the fill, for which all mutations wait |
| Root history, which also grows on a share that accepts nothing | Stops growing in the headroom |
| Index pages that freed garbage changes | Not reserved. Each failure for lack of space quarters the garbage that the next checkpoint frees |
| The overlay, while checkpoints fail | Mutations are refused at its limit |

**Fix.** The table above. A proposal that will fit after a checkpoint waits for it. For stores that are already stuck, a start checkpoints
a prefix of the log, and continues with the space that this frees. Each such checkpoint has one position for all shares.

**What failed.** Two designs were rejected. A checkpoint of only some shares is unsafe, since there is one replay position. Refusing every
trim that does not fit at once would leave its outcome unknown. A first version let histories take a quarter of the headroom: checkpoints
succeeded, but deleting a few files did not make the grid writable again.

**Cost.** Near a full disk, trims advance by about 700 for each checkpoint, and one proposal that needs more than the headroom is refused. A server
inside its headroom keeps a shorter history. Each edit computes two estimates, and the fill may query the free space.

**Test.** `crates/store/tests/store/checkpoint_space.rs`, with a seeded test of pins, trims and deletions on a full disk, and
`trims_on_a_full_grid_are_applied_and_caught_up` in `testing/testkit/tests/scenarios/full_disks.rs`.
