# 262. fsspec's `glob` selected `take1` for `take[1]`

**Found by** a model tester of the connectors, in the fix of [bug 192](192-removal-empties-linked-directory.md).

**Symptom.** `glob("take[1]/*")` and `fsspec.open_files` returned the files of `take1`.

**Cause.** Only `expand_path` escaped the names that exist.

**Fix.** `glob` does, and `expand_path` calls it. After a wildcard, a name with brackets is literal if any match has it, since `*/take[1]` would otherwise remove `take1` too.

**Cost.** One lookup for each leading name with a wildcard character, and one search for each later name with brackets.

**Tests.** `test_existing_name_is_no_pattern` and `test_existing_name_after_a_wildcard_is_no_pattern`.
