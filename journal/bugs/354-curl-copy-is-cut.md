# 354. `curl file://` exits with 0 and a cut or empty copy (open)

**Found by** a model tester of the clients, as a gap in the fix of bug 261. No fix has been tried yet.

**Symptom.** A larger save falls between the `fstat` of `curl` and its first read. It exits with 0 after 0 of 30,000 bytes, in 5 of 262 copies.

**Cause.** The mount answers with `ESTALE`, and `curl` takes a failed read for the end of the file.

**Options.** Only the version of the `fstat` would satisfy it. That returns contents from before an acknowledged save to every program that calls `fstat` at its `open`, and a time limit on it is the guess that bug 261 has deleted. `--pin` gives that version.

**Expected failure.** `read_of_the_shown_size_succeeds_after_a_larger_save`.
