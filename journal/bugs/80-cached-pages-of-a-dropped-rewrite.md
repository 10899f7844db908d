# `sendfile` mixed a dropped rewrite with the old contents

**Found by.** A model tester.

**Symptom.** A copier got the start of an unfinished overwrite from pages that another descriptor had cached. The writer was killed, and the copy continued in the old contents.
A process that had read such an overwrite could also apply its edit to the old contents through a new mapping.

**Cause.** Only the descriptor that sent a page read was marked. A page read at offset 0 counted as its process's reload, although a store causes one too.

**Fix.** A page read marks every readable descriptor of the inode. After the drop, lookups get a new inode, and the old one serves no page while any of its descriptors is marked, unless the file is locked.
Without those two rules, another descriptor would cache the old contents, and the copier would continue in them with no request. A page read is a reload only after a refusal, and a write-back checks the mark of each mapping process.

**What failed.** The review proposed that a new `open` counts as a reload. The program of the second symptom opens the file again, so that would have left it.

**Cost.** A descriptor that was merely open beside such a mapping gets `ESTALE` until it reads from offset 0. A process that reloads only through a mapping has its first edit refused.

**Test.** `page_copies::copy_of_cached_pages_does_not_continue_after_their_rewrite_is_dropped` in `crates/cli/tests/mount`, and `process_that_has_read_a_dropped_rewrite_cannot_edit_through_a_new_mapping` in `crates/mount/tests/simulated`. Both failed before the fix.
