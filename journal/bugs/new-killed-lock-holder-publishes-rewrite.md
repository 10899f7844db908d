# Open: a killed lock holder publishes its child's rewrite

**Found by.** A model tester.

**Symptom.** A parent with an `fcntl` lock and its child, which was rewriting the file, were killed together. In all eight runs the prefix replaced the old version, and the trash had no copy.

**Cause.** The fix for a killed save under a lock does not cover a lock holder that is another process than the writer.

**Fix.** None has been tried.

**Test.** None yet.
