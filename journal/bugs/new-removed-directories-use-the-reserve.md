# Removing directories on a full grid used up the reserve

**Found by.** A model tester.

**Symptom.** After about 3,500 directories were removed from a full grid, `rm` and `delete` of files failed with "no space".

**Cause.** Each removal creates a decision record, which keeps about 9 KiB for good. Those creations could take all the space that a directory's change may take.

**Fix.** A server refuses them once three quarters of that space are gone. Files can then still be removed and deleted, which makes room for more records.

**What failed.** [Freeing old records is unsafe](new-renames-use-the-reserve.md). An attempt removed an empty directory without a record, in two versions: one
closed it, and one removed its entry. All 400 directories of the expected failure could then be removed. But in
`faults::a_creation_that_races_with_rmdir_is_kept_or_refused`, the creation and the removal both succeeded, so an acknowledged file lost its path.
A client that dies between the versions would also leave a named directory that is closed. The attempt was undone.

**Cost.** A full grid refuses to remove or purge directories a quarter earlier.

**Still open.** That space is finite. A server cannot tell a record that no intent names from one whose intent a dead client has left, because directories are
encrypted, so it must keep both.

**Test.** `full_grid::files_can_be_deleted_after_removals_of_directories_have_run_out_of_space` in `truckee-directory`.
`any_number_of_directories_can_be_removed_from_a_full_grid` is the expected failure.
