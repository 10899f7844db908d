# 262. fsspec's `glob` selected `take1` for `take[1]`

**Found by** a model tester of the connectors, in the fix of [bug 192](192-removal-empties-linked-directory.md).

**Symptom.** `glob("take[1]/*")` and `fsspec.open_files` returned the files of `take1`.

**Cause.** Only `expand_path` escaped the names that exist.

**Fix.** `glob` does, and `expand_path` calls it.

**Cost.** One lookup for each leading name with a wildcard character.

**Test.** `test_existing_name_is_no_pattern`.
