# 118: A machine whose clock was stopped granted a held lock

**Found by** a model tester of the admitted limits.

**Symptom.** After a hypervisor's pause, `flock` succeeded beside another machine's exclusive lock. Names were also stale, and a write entered an earlier snapshot.

**Cause.** Each answer rested on the age of a round, by a clock that had not run.

**Fix.** A mount renews its lease before it grants a further lock from it, and so does the client before a second acquisition.

**Open.** Names still use cache leases by default, and a proposal's stamp still rests on the age of a round. The expected failures are
`lookup_after_a_pause_of_the_clock_finds_a_new_name` and `write_after_a_pause_of_the_clock_does_not_enter_an_earlier_snapshot`.

A renewal also looks for a rival's ballot only if its own clock shows the lease as old. So the lease can continue after a rival has come and gone, if the shares have forgotten it:
`lease_that_another_client_has_held_during_a_stop_of_the_clock_is_lost`. Always looking was not tried. It must not end a live lease for a refused rival's ballot that a sync has spread.

**Cost.** One round trip for each lock, where only a file's first lock took one.

**Test.** `lock_is_not_granted_from_a_lease_that_a_stopped_clock_shows_as_valid`.
