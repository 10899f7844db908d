# 332. `salvage` returned a link's text or a directory's pages

**Found by** a model tester of the operator's tools.

**Symptom.** `salvage` of a symbolic link or a directory exited with 0, and called the bytes verified.

**Cause.** The fix of [bug 197](197-commands-misread-sizes-and-kinds.md) missed this command, which reads no status.

**Fix.** It checks the kind in the salvaged version's metadata.

**Cost.** None.

**Test.** `symbolic_link_and_directory_are_not_salvaged_as_files`.
