# Listing a snapshot's scratch directory never returned

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** With 2,048 consecutive scratch files, `readdir` in a snapshot repeated one request forever.

**Cause.** The filter left an empty page that was not the last, and the caller continued after the last name that it had.

**Fix.** `SnapshotNode::list_names` reads on until a page has a name or is the last. The stack overflow under this number has its own fix in the directory layer.

**Options.** Returning a cursor with each page would change every listing for one case. `.versions` already loops in this way.

**Cost.** None.

**Test.** `listing_continues_after_a_page_of_scratch_files`.
