# Open progress failures of the long model check

None is a wrong answer or a loss. Only one is diagnosed, so each other may be a fault of the protocol, or an intended wait that the check does not know.
The last column describes the final state. `truckee-model random FAMILY --first-seed SEED --seed-count 1` replays one on 1416adfe.

| Family, seed | Property | Grid and faults | Final state |
|---|---|---|---|
| `restarts` 32219 | Read | 3-of-10, no liar, power losses, three silent servers | A restarted share does not finish its sync. It and two others hold a fast proposal, so six voters neither exclude nor recover it |
| `audits` 12451 | Move | 2-of-7, no liar, power losses, one server silent and one without a share | Two restarted shares do not finish their syncs. One share holds a fast proposal |
| `audits` 3667 | Move | 2-of-7, a liar, power losses, a silent server | No joiner finishes its handover. Two shares hold rival classic proposals |
| `rollbacks` 37882 | Move | 2-of-7, a liar, rollbacks, two silent servers | No joiner finishes its handover. One share holds a classic proposal |
| `rollbacks` 5846 | Move | 3-of-10 on five racks, two liars, a silent server | Joiners of a second move lack the data, and an open proposal follows it |
| `10-racks` 33174 | Move | 3-of-10, two liars | The same, for one joiner |

Seed 5846 is the known [second move that outruns the data](new-second-move-outran-the-data.md), and 33174 resembles it. All six also fail on 70859017, before the model ran `PlacementMachine`.
