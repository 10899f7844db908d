# An edit of a dropped rewrite was applied to the old contents

**Found by.** A model tester.

**Symptom.** A process read another's unfinished rewrite, and that one was killed. The reader's next write or mapped store succeeded on the old contents.
Its next read continued in them, so a copy had parts of both.

**Cause.** A drop failed only the descriptors that had written.

**Fix.** Each read of an uncommitted rewrite keeps a flag that a drop sets, for its descriptor and for its process. The descriptor's reads then fail with `ESTALE`
until one starts at offset 0. The process's edits fail through every descriptor, until it reads the file again or replaces it. Writable mappings fail for good.

**What failed.** A first fix marked only the writable descriptor that had read, and any read cleared that. A second missed `SEEK_END`, and took a readahead for a reload.
A store through a later mapping succeeded until [bug 80](80-cached-pages-of-a-dropped-rewrite.md) was fixed.

**Cost.** A program that follows such a file, as `tail -f` does, gets an error. A mapping can raise `SIGBUS`.

**Test.** The tests of `rewrite_ends` in `crates/mount/tests/simulated` that have `dropped_rewrite` in their names.
