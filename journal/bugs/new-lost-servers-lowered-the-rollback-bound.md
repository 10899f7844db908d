# Lost servers let three old disks hide a write

**Found by** the simulation, in managed old-disk seed 95000314.

**Symptom.** A read missed an acknowledged write. On five racks, three holders restarted on undetected old disks and five were down. The documented bound was four old disks.

**Cause.** Restarted shares vouch for each other if the silent members are within two racks. One of the five was marked lost, so it was not silent, and
the other four were in two racks. But a lost server says no more about a write than a silent one.

**Fix.** While any member is silent, that rule also needs the silent and lost members to number at most the shares of two racks.

**Cost.** With more absent members than that, restarted shares need R synced peers or W witnessed shares. Otherwise they wait until the silent servers return
or are marked lost, or for `admin trust-disks`.

**What failed.** We also counted detected rollbacks as absent. A grid that restarted with three restored disks and one stopped server then never served, and
`members_that_missed_a_move_count_in_the_sync_of_its_voters` failed. We counted members without a share too, and a tester found that regression: a file that was created while
one server was down stayed unreadable after a restart without two other racks. Both outages need fewer faults than the loss, so we undid both.
So three undetected old disks and two detected or wiped ones still hide a write while its other two holders are down.
[No server can tell that](../limits-past-the-fault-model.md#indistinguishable-executions) from a state within the fault model.

**Test.** `lost_holders_do_not_let_three_old_disks_hide_a_write`, `member_without_a_share_does_not_block_a_restart_without_two_racks` and the seed.
`two_detected_rollbacks_do_not_let_three_old_disks_hide_a_write` and `wiped_holders_do_not_let_three_old_disks_hide_a_write` are the expected failures.
