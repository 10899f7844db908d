# The write-back of a mapping undid `futimens`

**Found by.** A model tester, as a lead.

**Symptom.** A program stored into a mapping, set the modification time and unmapped. The file had the time of the unmapping.

**Cause.** Linux reports a store only at its write-back, which counted as a later write.

**Fix.** A change of the modification time first writes the file's mappings back.

**What failed.** Nothing.

**Cost.** That call drops the cached pages of a file with a writable mapping.

**Test.** `mappings::write_back_of_an_earlier_store_keeps_an_explicit_modification_time` in `crates/cli/tests/mount`.
