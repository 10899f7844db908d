# `sync` of one file changed a linked name too

Found by a model tester (backup).

**Symptom.** The destination had a link to the copy, which showed the new bytes.

**Cause.** The search for such links ran only for a source that is a directory.

**Fix.** It always runs.

**Cost.** An update of one file lists the destination's tree.

**Test.** `sync_of_one_file_changes_no_other_name`.
