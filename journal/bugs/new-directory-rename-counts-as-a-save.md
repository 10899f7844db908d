# The rename of a directory counted as a save

**Found by:** a model tester, on real processes.

**Symptom:** One process reads the file `b`, unlinks it and creates the directories `b` and `d`. `rename(d, b)` and `rename(b, b~)` fail with `ESTALE`.

**Cause:** The process keeps its base for the name `b`, which follows only this mount's next file of that name. Both renames compared it with the directory.

**Fix:** The rename of a directory checks no base, since it can replace only an empty directory. A link to a directory is still checked, because Linux
sees a symbolic link, which can replace a file.

**Test:** `stale_saves::rename_of_a_directory_is_no_save_of_a_removed_file` in `crates/mount/tests/simulated`.
