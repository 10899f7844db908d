# Trimming a large image overflowed the checkpoint block

**Found by** the model tester `store`.

**Symptom.** After 3,000 large trims every checkpoint failed with "the block's byte count is 8950272", also after a restart. Writes to all
files stopped once the log was full.

**Cause.** A rewritten tile adds up to 63 children to the list of garbage, and a checkpoint collected only one for it. The whole list is in
the checkpoint block, which holds 8 MiB.

**Fix.** A checkpoint collects, lowest subtrees first, until the list has 32,768 entries. That also frees a store that is already stuck.
Each orphaned tile counts as 2 KiB of the overlay, so writers wait before one checkpoint gets much of that work.

**What failed.** Nothing. A B-tree for the garbage would change the format.

**Cost.** A checkpoint after very large trims reads the excess tiles at once, and writers can wait for it.

**Test.** `holes_over_many_tiles_do_not_overflow_the_checkpoint_block` in `crates/store/tests/store/checkpoint_space.rs`.
