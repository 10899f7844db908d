# Open failures of the simulation and the model with retained versions

None of these is a wrong answer or a loss. The seeds replay on 280dad2f.

| Run | Seed | Cause | State |
|---|---|---|---|
| `--managed` | 2200087079 | [Damage blocked a catch-up](damage-blocks-catch-up-past-a-listed-proposal.md) | Fixed |
| Model, `retained-versions` | 32338 | A 2-of-7 file waits for one more server, as the [sync rule](../sync-rule.md) requires. The check reconnected a liar, which does nothing | The check now reconnects an honest server |
| Model, `retained-versions` | 17968 | The same wait, which the check did not know for 2-of-7 | Passes |
| Simulation | 2200110349 | Four servers are killed during a proposal that two honest ones accept, and both liars withhold their reports. Those four members could restore a decided write, so the restarted shares wait for up to 60 s. The check allows 13 s | Intended wait |
| Simulation | 2200060382 | A killed client leaves a shared lease on three servers. Their fences and two liars block a takeover, which times out 0.4 s before the lease expires | Open: only an operation with a write of its own extends its deadline |
| Model, `small-grids` | 1003539 | In a 1-of-6 file with a liar and two lost servers, only a move's target has a certified root. It seems that nobody can corroborate it, and that a new recovery lacks that share's vote | Open, for k ≤ f |

Also seen once, on real processes:

- At a load average of 140, one move took 231 s. Continuous retaining saves could starve a catch-up then; that is fixed, but not confirmed as the cause.
