# 360. A refused write truncated another client's acknowledged save

**Found by** a reviewer, and by a model tester of the recent fixes. The first fix of [bug 338](338-refused-save-keeps-its-extension.md) caused it.

**Symptom.** A mount extended a file of 30,000 bytes with `ftruncate`, and was paused for 14 s. Another saved 500,000 bytes. The first read a header, and its write at offset 0 got `ESTALE`. The file then had 30,000 bytes.

**Cause.** A refused save restored the size from before its descriptor's extension. That record outlived the lease, and the refused save took the lease again.

**Fix.** The rule is deleted: a refusal changes nothing.

**Options.** Requiring that no other client has written since would still undo an `ftruncate` that `fsync` has acknowledged.

**Cost.** Bug 338 is open again.

**Test.** `refused_save_keeps_the_extension_and_the_appends_before_it`.
