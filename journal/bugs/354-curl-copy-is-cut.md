# 354. `curl file://` exits with 0 and a cut or empty copy (open)

**Found by** a model tester of the clients, as a gap in the fix of bug 261.

**Symptom.** A larger save falls between the `fstat` of `curl` and its first read. It exits with 0 after 0 of 30,000 bytes, in 5 of 262 copies.

**Cause.** The mount answers with `ESTALE`, and `curl` takes a failed read for the end of the file.

**Options.** Only the version of the `fstat` would satisfy it. That returns contents from before an acknowledged save to every program that calls `fstat` at its `open`, and a time limit on it is the guess that bug 261 has deleted. `--pin` gives that version.

**Why no fix is possible.** The loop in curl's `lib/file.c` stops with no error at any result of 0 or less, `EINTR` included, and otherwise after the size from its `fstat`. So it is right only with the old bytes.
A program that calls `fstat`, learns of the save by other means and then reads that many bytes sends the same requests, and is right only with the new bytes or an error. No reply satisfies both, and the error is the only one that is wrong for neither if it is checked.

**Expected failure.** `read_of_the_shown_size_succeeds_after_a_larger_save`.
