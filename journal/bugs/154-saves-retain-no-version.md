# Some saves retained no version

**Found by.** The documented limits, and a model tester that ran a studio's programs.

**Symptom.** A save that began with `ftruncate` to 0 retained nothing through an `O_APPEND` descriptor or on nearly full servers. After a vim save, `.versions/f` was empty. A second save through one descriptor retains nothing, and later saves evict a needed version.

**Cause.** The first two were exemptions, for loggers and for freeing space. vim's old file is in the trash as `f~`, and `.versions` compared only names. Thinning keeps four automatic versions of any kind.

**Fix.** Every truncation retains, or fails. `.versions/NAME` also lists a trashed file whose last checked rename was from `NAME` to a longer name. The second save and the evictions are not fixed.

**Options.** A retention for each `fsync` would make a database copy on every transaction. A rate-limited one, and thinning that never evicts a whole replacement, were not built. `trash restore f` still needs the name `f~`.

**Cost.** Emptying a file on a mount frees no space until its version expires or is deleted; `truckee truncate --size 0` does. A listing of `.versions/NAME` asks for the status of each trashed file whose name extends `NAME`.

**Test.** `save_through_an_appending_descriptor_retains_the_old_contents`, `ftruncate_on_a_full_grid_is_restorable` and `removed_backup_of_a_save_is_listed_under_the_saved_name`. `missing_versions.rs` has the three expected failures.
