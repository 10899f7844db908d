# A reviewer can salvage a replaced version from servers that missed the save

**Found by:** a model tester of caches and guards. **Open.**

**Symptom:** 40 s after a save that three servers had missed, `salvage --at-version` with only a read capability returned the replaced bytes.

**Cause:** A share serves its own latest version to any reader, and learns of a later one only at its next sweep or request.

**Tried:** A second after a write, or at a flush, the writer named its unreachable or silent members to f + 1 others, which published their root to them.
The script and the test below then passed. But with a server down, it added three requests a second to in-place edits, which two tests of `one_round.rs` forbid, so it was withdrawn.

**Next to try:** Do that only for version 1, and for a root that retains or shrinks its parent. A server that is cut off from all of its peers cannot know, so that narrows the exposure and does not end it.

**Expected failure:** `reader_cannot_salvage_a_version_from_servers_that_missed_its_successor` in `crates/manager/tests/scenarios/status.rs`.
