# A drain lost tombstones

**Found by.** A model tester.

**Symptom.** Once the servers of a file with a tombstone had been replaced, the file was unavailable instead of deleted, and its
trash entry could never be purged.

**Cause.** Such a file has no voters, so no manager could decide a new placement for it.

**Fix.** A tombstone is signed and final, and lookups ask every server. So a manager copies one that is on fewer than W active
servers to others, with no placement. `admin remove` waits for that.

**What failed.** Nothing.

**Cost.** None.

**Test.** `tombstone_outlasts_the_replacement_of_all_its_servers` in the manager's scenarios.
