# 261. A read or copy succeeds with a new version cut at the old size

**Found by** a model tester of the connectors.

**Symptom.** While another machine saved 30,000 and 50,000 bytes in turn, `smbclient`, Node, `rsync` and `curl` returned the first 30,000 bytes of the larger version, with no error.

**Cause.** They read as many bytes as `fstat` has shown, and a pass or a copy fixed its version only at its first request.

**Fix.** Each descriptor remembers the sizes that it was shown (`open_file/shown_sizes.rs`). A pass or `copy_file_range` fails with `ESTALE` at a request that ends at such a size, if the file has since been rewritten with a larger one. A copy is checked again at its first page read.

**Options.** Serving the version of the `fstat` would make reads stale: Python and stdio call `fstat` at each `open`, and may read much later. Failing each first read after a rewrite would fail those programs.
The first attempt still cut 3 of 200 Samba transfers. `strace` showed that `smbd` takes the size from an `O_PATH` descriptor, before it reopens that. So a reopened descriptor inherits the sizes that its thread was shown since its last lookup of the file.
That is no guess. No name is cached, so each `open` by path starts with a lookup and inherits nothing. The rule compares a request only with sizes that the mount has itself returned, and its only effect is an error.
`cat` and `cp` fail too if the old size is a multiple of their buffer. For a time a pass of large requests got the old version instead, if its `fstat` was under a second old. That guessed from time and sizes, and returned a version from before an acknowledged save, so it is deleted.
A short count just before the old size would tell the two kinds of reader apart, but programs that take one for the end of the file would be cut.

**What remains.** A program that requests more than the size and discards the excess sends the same requests as one that reads a header of the latest version. A `stat` by path precedes the `open`, which must get the latest version.

**Cost.** Any reader that would have continued fails too, if one of its requests happens to end at the old size. So does a `cp` within the mount if a larger save falls between its `fstat` and its first page, because Linux cuts its request at the old size.

**Tests.** `simulated/shown_sizes.rs`; in `mount/samba.rs`, `copy_of_the_shown_size_does_not_cut_a_larger_version`, `reopened_descriptor_does_not_cut_a_larger_version` and `reopened_descriptor_inherits_each_size_that_its_thread_was_shown`. Expected failure: `buffered_read_of_the_shown_size_has_one_version`.
