# Continuous saves starved a catch-up

**Found by** a model developer, from a review after a move of a busy file had taken 231 s. We did not establish that this caused that delay.

**Symptom.** While a writer retained the parent of every version, a move's target 20 ms away copied nothing.

**Cause.** A catch-up needs its root's retained list, and shares kept only that of their applied root. The list was always replaced before the request arrived. A pin keeps a tree, but not its list.

**Fix.** A server keeps the last 1,024 replaced lists of all its shares in memory. Fetching the latest root together with its list would move the race to the pin.

**Test.** `retained_shares::moves::distant_target_copies_a_file_whose_list_changes_at_every_version` fails without the fix.
