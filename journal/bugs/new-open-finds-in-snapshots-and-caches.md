# Open finds in snapshots, caches and first starts

Testers found these on real processes. None has a fix or a test.

| Symptom | Failing runs | Likely cause |
|---|---|---|
| At 20 I/Os a second for each server, writes on a mount take up to 14.5 s, and 5 s or more after the first 40 s | 2 of 2 | Not diagnosed |
| A mount that is paused for 45 s beside a busy directory fails its change in flight with `EIO` | 2 of 3 | Its receipt expires after 4,096 versions |
