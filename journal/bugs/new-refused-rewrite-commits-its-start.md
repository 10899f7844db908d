# Open: a refused rewrite commits its first block

**Found by** the file system simulation at commit 50fbfa8, in seeds 7158 and 7293 of 400, without faults.

**Symptom.** A program opens a file with `O_TRUNC` and writes two blocks. The second write fails with `ESTALE`, and the first is committed beside a colleague's data, which is intact.

**Cause,** inferred from the traces. The file is empty at the `open`, which therefore takes no lease and starts no rewrite. The colleague then writes the second block. The first write passes as an edit of other bytes.

**Fix.** None has been tried.
