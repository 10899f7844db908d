# A restore used one recoded copy for two paths

Found by a model tester (backup).

**Symptom.** A snapshot had both a recoded copy and its restored original. After both were renamed, a restore moved the copy to each path in turn, and left one missing.

**Cause.** Any copy counted as its original's replacement, also one that the snapshot has.

**Fix.** A copy that the snapshot has keeps its own path, and any other takes at most one path in a run.

**Options.** Ignoring the copy of an original that has lost its mark would trash that copy, and end its links, after `trash restore --as`.

**Cost.** One read for each copy that is used.

**Test.** `original_and_its_recoded_copy_both_get_their_paths_back`.
