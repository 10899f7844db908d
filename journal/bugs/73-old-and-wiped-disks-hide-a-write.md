# Three old disks and two wiped ones hid a write

**Found by** a review of the rollback limits, and kept as an expected failure.

**Symptom.** Of a write's seven holders, three were on undetected old disks, two were wiped or detected, and two were down. A read returned the old data.

**Cause.** With silent members in at most two racks, R = 6 restarted shares sufficed: three that had missed the write, and the three old disks.

**Fix.** The [sync rule](../sync-rule.md) needs T = 7. Such a file waits for one more server.

**Test.** `wiped_holders_do_not_let_three_old_disks_hide_a_write` and `two_detected_rollbacks_do_not_let_three_old_disks_hide_a_write`.
