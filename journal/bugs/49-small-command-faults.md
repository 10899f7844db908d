# Four small faults of commands

**Found by.** The model testers `connectors` and `stress`.

**Symptom.** Downloads removed a symbolic link at the destination. Errors printed the control characters of names. `trash
restore -r` refused a directory whose name was also in the trash. Extreme `--threads`, `--cache-size` and library timeouts
aborted the process.

**Cause.** A dangling link counted as a free name, and `cp -r` unlinked before it opened the source. Paths were printed raw.
The restore had a needless condition. The options had no bound.

**Fix.** `get` follows a dangling link, and `cp -r` renames over a link. Paths in errors are escaped like names. The
condition is gone. The options have limits, and the library caps its timeout and cache.

**What failed.** Nothing was tried and dropped.

**Cost.** None.

**Test.** `crates/cli/tests/destinations.rs`, and `recursive_restore_accepts_a_directory_whose_name_is_also_in_the_trash` and
`extreme_option_values_are_usage_errors` in `command_results.rs`.

**After review.** A model tester found that `trash restore -r` now succeeded silently when only the directory of that name
was in the trash, and that `put` still printed a path raw. The restore warns, and fails if it restored nothing. The path is
escaped.
