# 387. An incremental `tar` omits a file that a rename has put in place (open)

**Found by** a model tester of backups of a mount. No fix has been tried.

**Symptom.** A program writes `scene.new`, `tar -g` runs, and the program renames the file to `scene`. No later incremental archive has it, and a restore gives the old `scene`. `find -cnewer` misses it too.

**Cause.** A rename writes only directories, so the file keeps its change time. `tar` selects a known name by its modification and change times.

**Options.** The entry could store the time of the rename, which changes the format. A second commit to the file costs each save a round trip, waits for another client's lease, and can be lost in a crash.

**Expected failure.** `rename_advances_the_change_time`.
