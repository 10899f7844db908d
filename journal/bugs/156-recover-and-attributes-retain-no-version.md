# `recover`, a restore and `sync` replace data without a version

Found by a model tester (backup and design).

**Symptom.** `recover` of half a save destroyed the last complete version. A restore and `sync` destroyed extended attributes of a file whose bytes they left alone.

**Cause.** An edit retained nothing by default, and the rule counted only replaced bytes.

**Fix.** `Directories::commit_edit` retains by default, and counts replaced extended attributes. `recover` takes `--trash-retention`. `sync` refuses to drop an attribute of a file that no sync has written, since a local disk has no versions.

**Cost.** One more retained version for each such change. Directories and empty files have no versions, so their attributes are still replaced for good.

**Tests.** `replaced_extended_attributes_stay_as_a_version`, `rewrite_that_release_0_1_left_is_recovered`.
