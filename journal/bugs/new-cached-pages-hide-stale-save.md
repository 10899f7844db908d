# Cached pages hid a stale save

**Found by:** a model tester.

**Symptom:** An editor loaded a file from pages that a viewer had fetched. Its later save replaced a colleague's.

**Cause:** Only the descriptor of the kernel's read got a base.

**Fix:** A page read gives a base to each reader of the inode that has none.

**What failed:** Renewing existing bases too would hide the conflict of a process that has not looked at the new pages.

**Cost:** A process that had the file open and never read it can be refused until it does.

**Test:** `mapped_pages::pages_that_another_process_has_cached_are_the_base_of_a_save` in `crates/mount/tests/simulated`.
