# `sync` refused its own files after a first sync through an alias or a link

Found by a model tester (review of fixes). The fix of 250 caused it.

**Symptom.** A sync named a directory by an alias or a link. Every later sync of its parent refused the files in it, although nothing had moved.

**Cause.** The directory's tag had the digest of the link's entry, or of no entry, and the difference from its owning entry counted as a move.

**Fix.** Both cases record that the entry is unknown. The first sync that reaches the directory through its owning entry, and whose source has it too, records that entry.

**Options.** If an unknown entry always matched, `--delete` would again trash such a directory after a colleague has moved it in.

**Cost.** If the source lacks the directory before then, its removal needs `--force`. If such a directory is moved to a name that the source has, its files count as copies.

**Tests.** `directory_first_synced_through_an_alias_or_a_link_is_updated_through_its_parent`, `moved_directory_that_was_synced_through_a_link_is_not_deleted`.
