# 338. A refused SMB save leaves its extension in the colleague's file (open)

**Found by** a model tester of the clients and connectors, as a variant of [bug 253](253-refused-save-appends-zeros.md).

**Symptom.** A stale save set a larger size, and its write at offset 0 got "access denied". The colleague's file kept the added zeros. It took a preview of the colleague's version, or a creator whose colleague had kept the size.

**Cause.** An extension is checked as an edit, which those two may make. The overwrite after it gets the stricter check, whose refusal undid nothing.

**What was tried.** A refused save restored the size from before its descriptor's extensions. That [cut another client's save](360-undone-extension-cuts-another-save.md), and undid an `ftruncate` that `fsync` had acknowledged. It was withdrawn.

**Options.** Checking an extension as an overwrite would refuse a creator that grows a shared file of records, and a program that reads the current header and adds a record.

**Mitigation.** An extension after which an overwrite would be refused retains its parent, so `.versions` has the colleague's intact file. Servers see the proposal of any other retaining edit.

**What remains.** The current version keeps the zeros until somebody restores or truncates it.

**Cost.** A creator that grows a shared file without a lock retains one version for each such descriptor, which shares all data with its successor.

**Tests.** `extension_retains_its_parent_only_if_an_overwrite_would_be_refused`, and the expected failure `extension_after_a_preview_of_the_remote_version_is_refused`.
