# `status` said "Yes" for data that the servers knew to be destroyed

**Found by** a model tester of the store.

**Symptom.** One segment rotted on eight servers. For a latest version, `status --scan` exited with 0. For a retained one it said "No" until a restart, and a restore of that version then made the file unreadable.

**Cause.** A share's summary and report omitted damage of the applied version. Its repair task forgot the damage after 30 s, and nothing about damage was durable.

**Fix.** The [damage record](../damage-record.md). A share with known damage is not current for `status`, `check`, a move or the release of a former member, and is no source of a restore.

It still votes. A share that refused would make a file with one destroyed segment unwritable, so that not even an overwrite of that segment could heal it.

**Cost.** Two control records and one scan of the range for each healed fault. Damage that cannot be healed is tried again in each sweep. Below feature level 1 a restart still forgets it.

**Tests.** `unhealable_damage_counts_until_it_is_overwritten`, `unrecoverable_version_is_not_restored_after_a_restart`.
