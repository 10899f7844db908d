# 358. Python marked another client's save as a step

**Found by** a model tester of the clients, as a lead in the fix of [bug 305](305-python-steps-evict-earlier-saves.md).

**Symptom.** A `File` that had written before replaced a colleague's save. Later writes evicted that save before their own intermediate versions.

**Cause.** `continue_save` marked whichever version the edit replaced, and an unconditional write does not know that version.

**Fix.** The client marks the replaced version only if it has written those contents itself.

**What remains.** A save through another object of the same `Client` still counts as a step.

**Cost.** None.

**Test.** `test_save_of_another_client_is_no_step`.
