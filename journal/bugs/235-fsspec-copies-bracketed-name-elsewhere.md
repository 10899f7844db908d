# 235. fsspec copies a name with brackets to the wrong destination

**Found by** a model tester of the fixes.

**Symptom.** `copy("take[1]", "shots", recursive=True)` put the directory's files directly into `shots`, over those of the same name. Copying `a[1].exr` to `b.exr` made a directory.

**Cause.** The fix of [192](192-removal-empties-linked-directory.md) made the source literal, but fsspec still chose the destinations of a pattern.

**Fix.** For such a source, `copy` and `get` compute both lists themselves, and pass those on.

**Options.** Limiting the literal rule to `rm` and `mv` would bring back the copy of `take1` in place of `take[1]`.

**Cost.** One more lookup for a source with a wildcard character.

**Test.** `test_fsspec_guards.py`: `test_copy_of_a_name_with_brackets_has_the_usual_destination`.
