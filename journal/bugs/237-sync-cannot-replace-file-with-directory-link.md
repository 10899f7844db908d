# `sync` cannot replace a file with a link to a directory

Found by a model tester (the fixes of this round).

**Symptom.** Every run failed with "not a directory", also with `--force`, and so deleted nothing.

**Cause.** The link was inserted over the file, and an entry of a directory replaces only a directory.

**Fix.** The file is removed first, by the function that does so for a directory.

**Cost.** None.

**Tests.** `link_to_a_directory_replaces_a_file`.
