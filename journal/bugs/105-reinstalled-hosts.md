# Reinstalled hosts acknowledged writes on their root disks

**Partly fixed. Found by** a model tester of the admitted limits.

**Symptom.** Seven of ten hosts were reinstalled without their data disks while the other three were off. They started empty, stored a file, and later refused their real disks.

**Cause.** Six of nine witnesses admit a first start, and reinstalled hosts witness for each other.

**Fix.** A first start also waits while its silent witnesses span more than two racks.

**What remains.** If every witness outside two silent racks is reinstalled, the servers hold exactly what a new grid holds whose last two racks have never started, and that grid must serve.

| Option | Why not |
|---|---|
| Wait for all nine | A server that replaces a dead one often has that one as a witness, and a new grid would need every rack or a confirmation on each host |
| Require one answer from an established store | It keeps replacements working. But no store of a new grid is established, so one of ten servers with a single dead host would never start by itself. That is far more common than this loss |

**Cost.** A new server waits while three witnesses in three racks are down, until they are marked lost or its disk is confirmed.

**Tests.** `reinstalled_hosts_wait_while_three_racks_are_silent`. `reinstalled_hosts_wait_while_two_racks_are_silent` is an expected failure.
