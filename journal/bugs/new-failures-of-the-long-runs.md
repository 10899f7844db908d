# Open: failures of the long runs

**Found by** the simulation and the long model check, on commit f2c7366.

**Fix.** None has been tried.

## Simulation

Nine of 200,000 new seeds failed. All but 92084041 also fail on commit ba78631. The causes come from the logs, and are not confirmed.

| Seed | Symptom | Probable cause |
|---|---|---|
| Old disks 94000023 | A read missed an acknowledged write | Three old disks lost a write 71 ms after its acknowledgement, its writer died, and three servers were down. That matches the [limit](../../docs/rollbacks.md#limits) for a write without a root, which the planner should avoid |
| Managed old disks 95000314 | The same | On five racks, three old disks and the two servers that had missed the write answered the read. A server had just been marked lost, so it was not silent for their sync |
| 92159416 | A version was acknowledged with blocks on three of six servers | It has size 0, so it has no blocks. The checker does not allow for that |
| 92084041 | The same with five of ten, amid full disks | Unknown |
| 92079030, 92089464, 92158502 | A takeover timed out under tolerable faults | Unknown |
| 92115907 | A write that met a lease was indeterminate | Unknown |
| Managed 93001598 | A write that met a recovery ballot was indeterminate | Unknown |

## Model

Of 18 families, eight passed 100,000 seeds each. Ten stopped at a violation of progress, and none at one of safety. Their later seeds are unchecked.

| Family | Seed | Family | Seed |
|---|---|---|---|
| `small-grids` | 19814 | `rollbacks` | 22977 |
| `4-racks` | 9321 | `witnessed-old-disks` | 91000 |
| `5-racks` | 14172 | `audits` | 81627 |
| `10-racks` | 8467 | `stagings` | 13630 |
| `power-losses` | 12908 | `legacy-proposals` | 19814 |

We read the final states of the first seven. In each, a move has left a certified root on at most f current members, and liars exist. Fewer than W answering members
then claim it or its body, so it probably lacks its [corroboration](../../docs/recovery.md#certificates-of-former-members), and the answers that carry it do not count.

Seeds 22977 and 91000 also fail on ba78631, where `10-racks` and `power-losses` stop at seeds 33174 and 35157. But `small-grids`, `4-racks` and `5-racks` pass there.
The [recovery of classic proposals](new-delayed-writer-passes-shared-lease.md) has extended the stall to them. We kept that fix, since it ends a wrong answer that needed no liar.

**Test.** The nine expected failures in the testkit's `simulation.rs`, and the model's `certified_root_of_an_earlier_epoch_blocks_no_read`.
