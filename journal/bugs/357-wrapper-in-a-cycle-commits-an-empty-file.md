# 357. A wrapper in a garbage cycle committed an empty file

**Found by** a model tester of the clients, as a lead.

**Symptom.** An unclosed `io.BufferedWriter`, `io.TextIOWrapper` or `BZ2File` around a file object lost its buffer, and the file was replaced without it. A global variable at the program's exit was enough.

**Cause.** The cycle collector runs finalizers in any order, usually the file object's first. That committed and closed it.

**Fix.** The file object's finalizer only attaches a `LateFinalizer`. That runs when the object is deallocated, which follows all finalizers of its cycle.

**What remains.** With two foreign wrappers, the inner can close before the outer has flushed, as around a local file. The file then lacks the outer's buffer, or is unchanged if no write has reached it.

**Cost.** None.

**Tests.** Those of wrappers, globals and dropped text in `test_finalizers.py`.
