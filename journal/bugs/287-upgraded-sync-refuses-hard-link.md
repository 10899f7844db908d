# After an upgrade, `sync` refused its own hard link

Found by a model tester (backup), in the fix of bug 170.

**Symptom.** Once its file changed on the grid, every run refused a local hard link that release 0.3.0 had made.

**Cause.** Replacing one name changes the other's change time, so a digest of the attributes decides. That digest had gained two fields, and no old record matched it.

**Fix.** The old form is accepted too. The record's status already covers those fields.

**Cost.** None.

**Test.** `record_of_release_0_3_outlasts_a_new_change_time`.
