# A purge failed the rename of a link to its file

**Found by.** The file system simulation, seed 7401024.

**Symptom.** A mount's rename of a link got a false `ESTALE` while another client purged the linked file. Nothing was changed.

**Cause.** Before such a rename the mount may clear the file's blind-write attribute. That commit failed, because the file was deleted.

**Fix.** The rename ignores that error.

**What failed.** Nothing.

**Cost.** None.

**Test.** `rename_of_a_link_succeeds_during_the_purge_of_its_file` in `testing/filesystem-simulation/tests/seeds.rs` runs the seed, which fails without the fix.
