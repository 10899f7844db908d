# A version condition matched another file

**Found by.** The model tester `connectors`.

**Symptom.** `put --if-version 1` on a path overwrote a colleague's replacement, whose version was 1 again. An alias's ETag
matched the next file of that alias.

**Cause.** A version number identifies contents only within one file, and both interfaces compared nothing else.

**Fix.** `stat` prints a tag with the start of the file's identifier, and `--if-version` requires it for an alias or a path.
The gateway adds the identifier for every alias.

**What failed.** Accepting the bare number with a warning would keep the loss.

**Cost.** Scripts that pass a bare version with a path must pass the tag. Version 0, which no named file has, is still
accepted.

**Test.** `condition_on_a_path_names_the_file` in `crates/cli/tests/command_results.rs`, and
`tag_of_an_alias_does_not_match_the_next_file_of_that_alias` in `crates/cli/tests/http`. One line of `directories.rs` now
passes a tag, and expects the same conflict.

The fuzzer's valid HTTP requests now carry the full tag too.
