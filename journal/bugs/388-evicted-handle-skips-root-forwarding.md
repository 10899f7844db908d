# The root of an evicted handle was never forwarded

**Found by:** a model tester of the operator's tools. It is a variant of [bug 184](184-reviewer-salvages-cut-version.md).

**Symptom:** `sync` updated 10,000 files while it could not reach three servers. A minute later, a read capability salvaged the replaced bytes of 6 to 14% of them.

**Cause:** `check_delivery` had a weak reference to the handle, and the client's cache drops its idle handles after each 4,096 opens.

**Fix:** The task owns the handle until its last check.

**Cost:** A written handle, and the connections of a dropped client, last up to 3 s after the write.

**Test:** `reader_cannot_salvage_a_version_whose_writer_has_dropped_its_handle`.
