# 305. Quick writes through one Python `File` evicted earlier saves

**Found by** a model tester of the fixes of retention and Python, in the fix of bug 154.

**Symptom.** Twenty writes of one byte evicted 6 of 12 versions.

**Cause.** Only the mount marked a version as a step of a program that keeps its file open, which thinning evicts first.

**Fix.** Python marks each commit after an object's first.

**Cost.** None.

**Test.** `test_steps_of_one_object_displace_only_three_saves`.
