# `sync` refused its own files in a new directory below a renamed one

**Found by:** a model tester of the fixes of trees. It is a variant of [bug 336](336-nested-syncs-refuse-each-other.md).

**Symptom:** A sync created its root below a renamed directory. The next sync of the whole tree refused the changed files there with exit code 3.

**Cause:** A root without a record got the salt 0, and the other sync computed the salt of the rename.

**Fix:** A root or an ancestor without a record takes the recorded salt of its parent, unless a link leads to it.

**Cost:** A dry run reads the status of each ancestor too. A root that an alias or a link names has no known parent, and still starts with the salt 0.

**Test:** `new_root_below_a_renamed_directory_is_updated_through_its_ancestor`.
