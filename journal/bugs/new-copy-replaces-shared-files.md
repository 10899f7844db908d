# `cp` replaced its own source, or files behind a directory link

**Found by.** A model tester.

**Symptom.** `cp main:scene main:` trashed the original and so broke its links. `cp -r` of an old local tree rolled back the
shared files behind a directory link.

**Cause.** Neither destination was examined.

**Fix.** Both are refused. A link that the destination argument itself names is still followed.

**What failed.** Replacing the link, as a download does, would silently detach the project from its shared files.

**Cost.** One more lookup for each directory, and for each file that is copied within the grid.

**Test.** `copy_replaces_neither_its_source_nor_the_files_behind_a_link` in `crates/cli/tests/command_results.rs`.
