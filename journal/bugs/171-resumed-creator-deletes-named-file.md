# A resumed creator deleted files that had names

**Found by:** a model tester of the directories.

**Symptom:** A client sent the change that names its new file to a busy directory's committer, and was paused. Others moved the file away, and removed and purged the
directory. The client then resumed and deleted the file, with nothing in the trash. After a `mkdir`, the keys of everything below went with it.

**Cause:** Two mistakes. `forward_batch` reported a deleted directory as a definite failure, although the receipt that could tell had gone with it. And a creator deleted its file on
the strength of any definite error, while a reclaimer first had to claim the creation record.

**Fix:** The forwarded change is indeterminate there. A creator now claims its own record through the reclaimer's function, and deletes nothing without one. So a second wrong
"definite" error would waste space at worst.

**Audit of the other deletions:** A purge has claimed its trash entry, and now also names the version (bug 172). A decision record and a schedule file are pending files, and so take the claim.
`delete_root`, HTTP's `DELETE` and `truckee delete` act on a capability that the user gave. The commands' unnamed files never have an entry.

**Rejected:** Claiming only after an attempt to link. It saves a write on a failure path, but each caller would have to say when it had tried.

**Cost:** One more change of the directory when a creation fails or is abandoned. A creator whose record a reclaimer has already removed leaves its file to that reclaimer.

**Tests:** `committers::paused_creator_keeps_a_named_file_after_its_directory_is_purged` and `creations::creator_without_its_record_deletes_no_file` in `crates/directory/tests/simulated`.
The first passed without the fix until it also dropped the committer's answer, which a paused process otherwise finds in its socket.
