# No command reached the files below a forked directory

**Found by:** a model tester of the operator's tools.

**Symptom:** After `trust-disks`, saves of two different files forked their directory. `get`, `get --snapshot` and `salvage` then failed for an intact file below it.

**Cause:** `salvage` resolved a path with quorum reads. A directory below its read quorum failed in the same way.

**Fix:** If that fails, `salvage` follows the path name by name. It salvages each directory that is forked or unavailable, with the branch of `--branch-of`, and warns of each.
Salvaging every directory was rejected, because a busy writer makes a salvage fail. An unfinished rename in a salvaged directory counts as aborted, since its decision may have no quorum either.
`--branch-of` applies to the file below a forked directory only if that is forked too, because the server need not hold it.

**A wrong guess:** The first version passed a length where `locate_bytes` takes an end. A directory of one page hid that.

**Cost:** One timeout for the whole path, and one for each unavailable directory. Such a directory is read in full.

**Tests:** `file_is_salvaged_through_a_directory_without_a_quorum` and `file_is_salvaged_through_nested_directories_of_several_pages`.
