# A restore removes a file before it has the copy

Found by a model tester (backup and access).

**Symptom.** A path was missing during its whole copy, and after an interruption. A private directory's files came back while it still had its later, wider mode.

**Cause.** The name was vacated first, and modes were set in the last pass.

**Fix.** The source is copied, or moved to a temporary name and reverted, and then replaces the entry in one transaction. The first pass restricts the mode of each directory.

**Options.** An entry that another path needs cannot go to the trash, so its name is still missing between two renames, but no longer during a copy.

**Cost.** One more rename for each file that replaces another, and one status for each directory.

**Tests.** `replaced_name_never_lacks_a_file`, `private_directory_gets_its_mode_before_its_files`.
