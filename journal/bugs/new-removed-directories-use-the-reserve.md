# Removing directories on a full grid used up the reserve

**Found by.** A model tester.

**Symptom.** After about 3,500 directories were removed from a full grid, `rm` and `delete` of files failed with "no space".

**Cause.** Each removal creates a decision record, which keeps about 9 KiB for good. Those creations could take all the space that a directory's change may take.

**Fix.** A server refuses them once three quarters of that space are gone. Files can then still be removed and deleted, which makes room for more records.

**What failed.** Nothing. [Freeing old records is unsafe](new-renames-use-the-reserve.md).

**Cost.** A full grid refuses to remove or purge directories a quarter earlier.

**Still open.** That space is finite. A server cannot tell a record that no intent names from one whose intent a dead client has left, because directories are
encrypted, so it must keep both. A removal without a permanent record needs another transaction protocol, which was not tried.

**Test.** `full_grid::files_can_be_deleted_after_removals_of_directories_have_run_out_of_space` in `truckee-directory`.
`any_number_of_directories_can_be_removed_from_a_full_grid` is the expected failure.
