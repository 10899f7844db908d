# A directory lost the time that `sync` or a restore had given it

**Found by:** one run of `random_trees_match_their_model`.

**Symptom:** A command exited with 0. After a purge, one directory had the current time instead of its source's.

**Cause:** A killed client had left a committed intent there. Whoever applies an intent sets the directory's modification time, and a listing only reads through it.

**Fix:** Both commands settle a directory's intents before they compare and set its time.

**Options:** Setting the time when the intent is written would change it for aborted transactions too.

**Cost:** One more listing of each directory, normally one round trip. It waits up to 3 s for another client's undecided transaction, and then aborts it.

**Test:** `directory_keeps_its_time_when_an_earlier_intent_is_applied`.
