# 378. A shared version hid a later metadata update from `if_version`

**Found by** a model tester of the core, after a reviewer's lead. It is the rest of [bug 346](346-shared-version-hides-a-later-write.md).

**Symptom.** Two tasks of one library client each raised a counter with `update_metadata`, and one also wrote bytes. Both got one version. The first one's `set_metadata(...).if_version(that)` then overwrote the second's update, in 20 of 20 rounds.

**Cause.** The fix of 346 assumed that a metadata update beside a write only records that write. That holds for a modification time alone.

**Fix.** Two metadata updates share a version only if both are declared commutative. `update_metadata` clears that mark, so a caller cannot forget it. `mark_modified` sets it, and the save path's guard passes it on.

**Cost.** One client's concurrent edits with their own metadata updates take a round each. Disjoint writes through Python, HTTP and the commands still share one.

**Tests.** `only_disjoint_writes_share_a_version` and `disjoint_saves_share_a_version_unless_they_update_their_own_metadata`.
