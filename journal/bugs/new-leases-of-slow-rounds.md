# A slow round outlasted its own grants, and a break missed a lease

**Found by** a model tester.

**Symptom.** A restart in two batches gave one exclusive `flock` to two mounts. With `--timeout 60s`, a live holder lost its lock while two racks were down.
A break just after a restart ended nothing. A dead writer's change applied under a shared lock that had expired on three servers.

**Cause.** An acquisition reported its grants however old they were, and restarts had erased them. A renewal asked only the missing servers again until its
timeout. A break marked only recorded leases. A shared holder fenced only at its acquisition.

**Fix.** Grants and breaks [are durable](21-grace-period.md), and an acquisition that has taken over 6 s renews before it returns. A renewal without a quorum
repeats its request to every server each 2 s. After a break, a share renews no unknown lease for 12 s. [Fences](28-shared-lease-changes.md) last as long as the lease.

**What failed.** Nothing was tried and dropped.

**Cost.** One more round trip for a slow acquisition.

**Test.** In `lease_continuity`, the tests of `records` from `break_ends_a_lease_that_its_holder_has_not_renewed_since_a_restart_or_a_move` on, and
`fences::proposal_on_the_shares_where_a_shared_lease_has_expired_does_not_apply`.
