# Before `upgrade finalize`, a nearly full server does not catch up

**Found by:** a model tester of merged fixes. The fix of bug 99 caused it. **Open;** no fix has been tried yet.

**Symptom:** At feature level 0, servers with 16 MiB free stayed behind an overwrite of a 30 MiB share. They caught up after `admin upgrade finalize`.

**Cause:** A share frees superseded records early only if it can record that durably, and release 0.3.0 could not read that record.

**Why that fix stays:** Without the record, a restore makes the share claim blocks that it has freed.

**Options, none built:** A share could free the records with the damage record only in memory, and suspect its whole tree whenever it is loaded while behind. A crash after a later version
has inherited the ranges, and before their scan, would still bring bug 99 back. A separate file would need space on a full disk, and could be older than the log. Both risk a loss to end a wait that `finalize` ends.

**Expected failure:** `nearly_full_share_catches_up_at_every_feature_level`.
