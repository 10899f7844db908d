# Open failures of the simulation and the model with retained versions

None of these is a wrong answer or a loss. None is diagnosed, and none has a test. The simulation's seeds replay on 280dad2f.

| Run | Seed | Failure |
|---|---|---|
| Simulation | 2200060382 | A write fails under tolerable faults, because nine servers do not answer its promise in time |
| Simulation | 2200110349 | After the faults have ended, four shares still sync beside lying servers, so a write fails. It may be a waiting state of the sync rule |
| `--managed` | 2200087079 | One share stays at version 2 of 5, which is a retained version |
| Model, `retained-versions` | 17968, 32338 | A move of a 2-of-7 file does not finish beside a liar and power losses. The second retains no version |
| Model, `small-grids` | 1003539 | No progress with two lost servers and a liar |

Also seen once, on real processes:

- At a load average of 140, one move took 231 s. Continuous retaining saves could starve a catch-up then; that is fixed, but not confirmed as the cause.
