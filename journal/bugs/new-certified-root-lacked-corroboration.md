# A certified root blocked a file after a move

**Found by** the long model check. Ten of 18 families stopped at a violation of progress, such as `small-grids` at seed 19814.
The [recovery of classic proposals](new-delayed-writer-passes-shared-lease.md) had extended it to grids with fewer than ten racks.

**Symptom.** Reads and writes failed as unavailable although W members answered.

**Cause.** At most f members of the new placement had an earlier epoch's certified root, and the others had its body. Its
[corroboration](../../docs/recovery.md#certificates-of-former-members) needed W claims. With servers down, liars could deny those, and no answer that carried the root counted.

**Fix.** A handover also carries the body's confirmation to every honest voter. So once all members have answered or timed out, max(R, k + f) claims of the root or the
confirmed body suffice, if at most f answers lack the body. Those members include k honest holders, and an honest voter of any decided rival.

**Cost.** Silent members delay that verdict by 1 s. Beyond the fault model, an attacker with W former members' keys needs [fewer holders](../../docs/recovery.md#limits) of a confirmed losing body while servers are down.
The model forges certificates only while all members answer, so it does not check that bound.

**Test.** `liars_and_two_stopped_servers_do_not_block_a_certified_root_after_a_move`, and the model's `certified_root_of_an_earlier_epoch_blocks_no_read`.

**Still open.** Where k is at most f, lost servers and liars can leave fewer than R honest members. The liars can then still block the file, as they could by silence.
A lower threshold would accept a forged root whose rival the lost servers, the liars and one honest member have decided. `small-grids` finds that at seed 1003539, with 1-of-6.
`certified_root_of_an_earlier_epoch_blocks_no_read_with_fewer_than_r_honest_members` is the expected failure.
