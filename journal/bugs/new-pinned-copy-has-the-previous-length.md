# A pinned file was copied at the previous version's length

**Found by** the promise check on real mounts with `--pin`, without a fault. About 7% of `sendfile` copies without an `fstat` were cut or padded while a gateway kept replacing the file.
With several readers, about 1 in 700 mappings and copies with an `fstat` was too.

**Cause.** The kernel takes the size from the lookup and the permission check, and the `open` then pins the latest version. Nothing compared the two, because pinned page reads
skip the [verification of the size](78-copy-has-old-length-and-new-bytes.md). An `fstat` corrected it only if Linux adopted the reply, which another reader's older one can prevent.

**Fix.** The `open` probes until the kernel has the pin's size, unless every recent reply had that size. Every later reply has it too: `build_file_attr` takes it from the pin, under the lock
that sets the pin. A creation holds its directory's lock, which a probe may need, so it puts the size into its own reply instead.

**Rejected.** Pinning the lookup's version could miss a write that was acknowledged before the `open`, since a lookup may come from a lease. A check at the first page read would miss asynchronous reads.

**Test.** `copies_by_stalled_threads_have_one_fresh_version`. The simulation had never mounted with pins or copied without `fstat`. All 40 of its first seeds with pins failed before the fix.
