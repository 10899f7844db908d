# A dead client's lease failed unrelated writes, and reads

**Found by.** Two model testers, and simulation seed 112049229.

**Symptom.** A mount died with a lock, three servers restarted, another mount took the lock, and a fourth server stopped. Every write of
that mount then failed with `EIO`. Separately, a release that missed two servers failed reads of an unfinished write while two others were down.

**Cause.** A restart gives a recorded lease 12 s more, so the three servers refused the successor's renewals. Three refusals are credible,
which ended the round at once, and each change on a mount with a lock needs a renewal. In the second case the two fences blocked the recovery for
12 s, and the read gave up after 7.

**Fix.** An inherited lease no longer refuses the extension of a writer's valid lease. The share keeps both, as it already did for an unproven one.
A renewal ends early only if it shows that the lease is lost, and otherwise waits once for a minority's lease to expire. So does a read, after a listing
has shown that W shares answer and fewer than R record a lease.

**Rejected.**

- Replacing the inherited lease looks unsafe, since the extension may be a delayed one of an earlier holder. That is only argued: as a mutation
  of the lock model, it passed 50,000 seeds. So the model's pass of the chosen rule says little about such delays either.
- Admitting a late renewal too would let a former holder displace the current one on restarted servers.
- A fence cannot yield to the peers that lack it: with two down, six deniers and R granters have only f shares in common. Reports of the release would
  do, but not for a client that died while it acquired.

**Cost.** A read of an undecidable write can report its failure after 20 s instead of 7, and one liar can cause that.

**Still open.** A writer that has proposed nothing of its own does not wait for such a fence. Seed 2200060382 shows it, with two liars.

**Test.** `lease_continuity/dead_holders.rs` in the scenarios. The simulation no longer exempts such reads from its availability check.
