# `trash restore` undid SQLite's last commit

Found by a model tester (backup).

**Symptom.** After a commit and `rm -r` on a mount, `trash restore` also put back the journal that the commit had removed. SQLite rolled that transaction back.

**Cause.** A tree's restore takes every entry that was removed just before its directory.

**Fix.** A removal of `X-journal` records whether its client holds the exclusive lease of `X`. A tree's restore skips such a name. [Bug 294](294-restore-omits-live-write-ahead-log.md) has replaced the lease with the locks of the removing process.

| Option | Why not |
|---|---|
| Skip those names always | The journal of a crashed program must come back, or the database is corrupt |
| Compare the removers' processes | A script can commit and then remove the tree |
| Treat every name that extends a leased one so | A mount holds the lease of `Makefile` briefly after a save, and `rm -r` would then lose `Makefile.am` |

**Cost.** One round trip for each removal of such a name, and so for each commit in SQLite's default mode. The flag needs feature level 1.

**Test.** `restored_tree_has_a_journal_only_if_its_database_has_not_removed_it`.
