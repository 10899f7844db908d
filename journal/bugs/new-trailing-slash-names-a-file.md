# A path with a trailing slash changed a regular file

**Found by.** A model tester, as a lead.

**Symptom.** `rm -r main:file/`, `delete`, `put`, `truncate` and `mv`, and HTTP's `DELETE` and `PUT`, acted on a regular file although
the path asked for a directory. `cp` refused it.

**Cause.** Splitting a path dropped the empty last name, and only the destinations of copies and moves looked at the slash.

**Fix.** Resolving the last name of a command's target, or of an HTTP request that changes it, checks its type. No file is created
under such a path.

**What failed.** The first fix checked only a last name. A model tester then deleted files with `CAP/`, `ALIAS:/`, `/alias/ALIAS/` and
`main:file/.`. A path without a name now checks the kind in the file's own attributes, and a final `.` counts as a slash.

**Cost.** One more lookup for a path with a trailing slash.

**Test.** `trailing_slash_never_names_a_file` in `crates/cli/tests/command_results.rs`, and
`conditions::change_with_a_trailing_slash_needs_a_directory` in `crates/cli/tests/http`.
