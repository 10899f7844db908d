# 221: After `admin trust-disks` the catalog forked, and a snapshot vanished

**Found by** a model tester of the operator's tools.

**Symptom.** Seven of ten servers were restored from backups and trusted, while the other three were down. Each side had created a snapshot under the same serial. One of them disappeared when the three returned, with no alarm.

**Cause.** The trust ended the suspicion that [keeps a server out of the catalog's quorums](114-new-and-old-disks-vote-on-the-catalog.md), and nothing compares two catalogs with one serial.

**Fix.** The catalog ignores the trust. A trusted server syncs it by the ordinary rule, which ends once the other servers answer or are marked lost.

**Wrong guess.** That this needed a new durable mark. The boot history already keeps the suspicion, and the trust only hid it.

**Cost.** Snapshots cannot be listed, created or deleted in that state. Files are served as before.

**Tests.** `trusted_old_disks_decide_no_catalog_without_its_holders` and `trusted_old_disks_decide_the_catalog_once_its_holders_are_marked_lost`.
They replace an expected failure that did not depend on the trust: a simulated disk has no file times, and every witness was restored or down, so no server detected anything.
Seven undetected old disks look like seven restarts, and exceed the catalog's [tolerance](../../docs/snapshot-protocol.md#the-catalog). The new tests mark the disks as copies.
