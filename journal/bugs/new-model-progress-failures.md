# Progress failures of the long model check

None is a wrong answer or a loss. `truckee-model random FAMILY --first-seed SEED --seed-count 1` replays one. A model tester classified these; nine others of an earlier run, in other families, were not examined.

| Family, seed | Verdict | Cause |
|---|---|---|
| `restarts` 32219 | [Fixed](106-higher-ballot-of-a-held-body.md) | A restarted holder could not adopt a higher ballot |
| `audits` 12451 and 3667, `rollbacks` 37882, `power-losses` 7000264 | A gap of the check, fixed | The documented wait: exactly T members answer, and k - 1 hold a proposal. The check counted only silent servers, not lost or wiped ones |
| `power-losses` 64678 | The same wait, still reported | 2-of-7. The silent member is a liar and another is wiped, so the check has no server to reconnect |
| `rollbacks` 5846 and 67220, `10-racks` 33174 | A gap of the model, by argument | A [second move outruns the data](new-second-move-outran-the-data.md). A manager waits for each target's copy, and the model does not |
| `snapshots` 41229, 71607, 72819, 80469, 7010757 | A wait of custom encodings | 1-of-6 with f = 1, where W - f < X. W reports cannot exclude a stale fast proposal with one holder, so reads wait for a writer or one more member |
