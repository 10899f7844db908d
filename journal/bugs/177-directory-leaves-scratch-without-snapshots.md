# A directory that was moved out of scratch stayed out of all snapshots

**Found by:** a model tester of backups.

**Symptom:** `mv sim-cache/take7 final/` succeeded. No snapshot kept its files, nor those that were created there later.

**Cause:** `check_scratch_move` passed every entry that was not a regular file.

**Fix:** It matches on every kind. A scratch directory gets `EXDEV` on its way from a scratch parent to an ordinary one, so `mv` copies it. The directory that `mkdir --scratch` made has an ordinary parent, and moves freely.

**Rejected:** Clearing the mark at the move. A file's mark is fixed at its creation, and servers hold it.

**Cost:** One read of the moved directory, only for a move out of scratch.

**Test:** `renames::scratch_subdirectory_cannot_move_into_an_ordinary_directory` in `crates/directory/tests/simulated`.
