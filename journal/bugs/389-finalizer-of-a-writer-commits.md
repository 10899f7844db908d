# 389. The finalizer of an unclosed `wave` or h5py writer commits a partial file (partly fixed)

**Found by** a model tester of the clients, as further cases of bug 377.

**Symptom.** Inside a file object's `with` block, a program dropped an unclosed writer and then raised. An incomplete file replaced the old one, which was retained.

**Cause.** The writer's finalizer flushes the file. Only that of `zipfile` was recognized.

**Fix.** A `flush` by any listed package under a finalizer commits nothing.

**What remains.** h5py's finalizer is compiled, and has no frame. When a function's return drops the writer, the calling frame is at a call instruction, exactly as for the program's own `flush`.
Ignoring each `flush` from outside h5py once that has used the file would make a program's later `flush` not durable.

**Cost.** None.

**Test.** `test_finalizer_of_a_library_leaves_the_commit_to_its_file`, which is an expected failure with h5py.
