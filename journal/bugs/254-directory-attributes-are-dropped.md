# `sync` and a restore dropped a directory's extended attributes for good

Found by a model tester (backup).

**Symptom.** Both commands removed an attribute that a colleague had set on a directory, and `sync` also undid a `chmod 700`. No version and no trash entry had them.

**Cause.** Only regular files had a record of their last sync, and only files with contents get versions.

**Fix.** `sync` records each directory's mode, owner and attributes, in its tag or in the local log. Without `--force` it refuses to drop an attribute, grant a permission or reset an owner that someone else has changed.
A restore first puts the attributes of a directory or an empty file in the trash, on an empty file.

**Options.** A retained version of a directory would keep its pages too, and no command could restore only its attributes.

**Cost.** A local directory without a record needs `--force` once, if its source has lost an attribute. A restore reads each directory's attributes twice.

**Tests.** `sync_reverts_no_change_of_a_directory_on_the_grid`, `changed_attributes_and_mode_of_a_local_directory_are_not_reverted`, `restore_puts_attributes_without_a_version_in_the_trash`.

**Second fix.** The refusal also stopped a nightly backup that release 0.3.0 had written, and a refused root ended the command with exit code 5, before its links and removals. A directory with the tag of 0.3.0 is now updated, and its dropped attributes go to the trash, as they do with `--force`. A refused root fails as an entry. Test: `directory_attributes_that_a_sync_drops_without_a_record_go_to_the_trash`.
