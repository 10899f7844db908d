# A reviewer can salvage a replaced version from servers that missed the save

**Found by:** a model tester of caches and guards. **Open;** no fix has been tried yet.

**Symptom:** 40 s after a save that three servers had missed, `salvage --at-version` with only a read capability returned the replaced bytes.

**Cause:** A share serves its own latest version to any reader, and learns of a later one only at its next sweep or request.

**Next to try:** Members tell those that the writer could not reach. A server that is cut off from all of its peers cannot know, so that narrows the exposure and does not end it.

**Expected failure:** `reader_cannot_salvage_a_version_from_servers_that_missed_its_successor` in `crates/manager/tests/scenarios/status.rs`.
