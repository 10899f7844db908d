# A creation that an outage had refused made purges fail

**Found by:** a model tester of the directories.

**Symptom:** On a grid that was healthy again, `trash purge` exited with 4, and a removed directory could not be freed for an hour.

**Cause:** The creation record had committed while fewer than W servers got a share. Deleting that file needs W.

**Fix:** If the servers answer that they have no share, and a read quorum reports no version, the purge removes only the record. The servers discard the empty shares after an hour.

**Cost:** None for other files.

**Test:** `creations::record_of_a_file_that_lacks_a_write_quorum_of_shares_is_removed` in `crates/directory/tests/simulated`.
