# Changes of attributes and versions go to the file that `recode` has replaced

Found by a model tester (admitted bugs).

**Symptom.** `setxattr`, `chmod` and `version delete` succeeded beside or after a `recode`, and changed only the file in the trash.

**Cause.** They used `File::commit`, which ignores the "replaced" mark.

**Fix.** Changes of versions use the save path. A mount commits attributes with `Directories::commit_attribute_edit`, which fails with `ESTALE` on a file that a [bulk command](../bulk-commands.md) has displaced. Linux then repeats a call by path with a new lookup.

**Options.** `commit_edit` would also refuse `fchmod` of a file that a program has renamed over, which POSIX allows.

**Cost.** A change that meets the undecided replacement waits for its outcome.

**Tests.** `descriptor_of_a_recoded_file_can_only_read`, `only_a_recoded_file_refuses_reads_until_it_is_restored`.
