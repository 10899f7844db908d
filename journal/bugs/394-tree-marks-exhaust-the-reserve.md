# The marks of a removed tree used up a full grid's reserve (narrowed)

**Found by:** a model tester of the operator's tools. The second fix of [bug 155](155-bulk-commands-displace-files-in-use.md) caused it.

**Symptom:** After `sync --delete` of 48,000 files on full servers, `trash purge`, `delete` and `rm` failed for lack of space.

**Cause:** Each file's mark is a version without data. Servers admit that whatever their space, and it takes about 750 bytes a share.

**Fix:** After each 256 listed entries, the removal asks the directory's servers whether the next marks fit outside their reserve. If not, it aborts and names `truckee rm -r`, which writes no marks.
A rule on the servers would be exact, but they cannot tell a mark from any other version without data.

**Second fix:** A model reviewer found that the check charged all marks of one directory to that directory's servers, so a large flat directory was refused on a grid with space.
They now need space for their part, as if each rack had as few servers as the smallest. The test is `bulk_removal_of_a_large_directory_counts_the_space_of_all_servers`.

**Cost:** On a full grid, `sync --delete` and a restore cannot remove a tree of 256 entries or more. Below 4 GiB of free space, each check takes a round of status requests.

**Remains:** Smaller trees and single files still take their marks from the reserve, and so does a `trash restore` that clears them. The directory's servers stand in for those of its files. The expected failure `bulk_removal_of_a_small_tree_takes_no_mark_from_the_reserve` shows such a mark, and not the failed `rm`.

**Test:** `bulk_removal_of_a_large_tree_takes_no_marks_from_the_reserve`.
