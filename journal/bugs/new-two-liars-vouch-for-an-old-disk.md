# Two liars vouched for one old disk

**Found by** a review of the documented limits.

**Symptom.** Three servers miss a write, two deny it, and one restarts on an undetected old disk. If the other four are down, a read returns the previous version.

**Cause.** A restarted share counted itself as one of the R shares from which it syncs. With the two liars, three of those six could have lost the write.

**Fix.** It needs R synced peers, or one of the rules that need W shares or all but two racks. Hiding a durable root now takes four faulty holders in any mix.

**What failed.** Nothing.

**Cost.** If exactly R of a file's servers run and the others span over two racks, a restart of one makes reads fail until a further server returns, or `admin trust-disks` runs.

**Test.** `restarts::two_liars_do_not_vouch_for_an_undetected_old_disk` in the testkit's scenarios.
