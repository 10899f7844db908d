# 401. fsspec's `put` skipped a missing source in a directory with brackets

**Found by** a model tester of the fixes and by a model reviewer, as a regression from the fix of bug 379.

**Symptom.** `put(["take[1]/a.exr", "take[1]/b.exr"], destination)` returned although `b.exr` was missing.

**Cause.** The missing path counted as a pattern because its parent has brackets, and a pattern may match nothing.

**Fix.** A path whose names with wildcards all exist is no pattern.

**Cost.** None.

**Test.** `test_upload_of_a_missing_file_fails`.
