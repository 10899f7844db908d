# 379. fsspec's `put` took an existing local name for a pattern

**Found by** a model tester of the clients.

**Symptom.** `put("shot[1]", destination, recursive=True)` stored the contents of `shot1`. In a list of sources, a name with brackets was skipped. Neither gave an error.

**Cause.** The earlier fixes covered names on the grid. The base class expands the sources of `put` with fsspec's local file system, and makes them absolute first, so brackets in the working directory counted too.

**Fix.** The rule for existing names is a base class, which a local file system shares. `put` expands its sources with that, and passes two lists.

The first version took a missing source in such a working directory for a pattern, and skipped it. A path whose names with wildcards all exist is now no pattern either.

**Cost.** None.

**Tests.** `test_existing_local_name_is_no_pattern` and `test_upload_of_a_missing_file_fails`.
