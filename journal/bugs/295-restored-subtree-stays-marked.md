# 295. Restored files refused all writes

**Found by** a model tester of the fixes of trees, in the fix of bug 155.

**Symptom.** `rm -r` removed a subdirectory of a tree that `sync --delete` had just removed. After both were restored, its files gave `ESTALE` for good.

**Cause.** A closed directory still lets its entries be removed, and a restore cleared the marks of live entries only.

**Fix.** It also walks each directory's trash. Refusing removals in a closed directory was not tried, since a mount's `rm -r` must be able to finish there.

**Cost.** One listing of the trash for each restored directory, and a request for each file in it.

**Test.** `subtree_that_was_removed_from_a_removed_tree_is_writable_once_restored`.
