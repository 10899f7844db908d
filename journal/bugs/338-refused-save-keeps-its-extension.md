# 338. A refused SMB save leaves its extension in the colleague's file (partly fixed)

**Found by** a model tester of the clients and connectors, as a variant of [bug 253](253-refused-save-appends-zeros.md).

**Symptom.** A stale save set a larger size, and its write at offset 0 got "access denied". The colleague's file kept the added zeros. It took a preview of the colleague's version, or a creator whose colleague had kept the size.

**Cause.** An extension is checked as an edit, which those two may make. The overwrite after it gets the stricter check, whose refusal undid nothing.

**What was tried.** A refused save restored the size from before its descriptor's extensions. That [cut another client's save](360-undone-extension-cuts-another-save.md), and undid an `ftruncate` that `fsync` had acknowledged. It was withdrawn.

**Fix.** Without a write lock, the extension itself is refused if its process has only previewed the latest version, or has only saved the file and another client has since rewritten it.
A descriptor that has itself read a header is not checked, so it can still add a record.

**What remains.** A creator's extension passes if the colleague has saved in place and kept the size. That equals a creator that grows a shared file of records, whose other writers edit it in place. It also passes under a write lock on any file.
Such an extension retains its parent, so `.versions` has the colleague's intact file. The current version keeps the zeros until somebody restores or truncates it.

**Cost.** An unlocked program that has read a whole earlier version, and extends the file through another descriptor than the one that has read the current header, gets `ESTALE` once.
A creator that grows a shared file without a lock retains one version for each such descriptor, which shares all data with its successor. Each base takes 16 more bytes.

**Tests.** Those of extensions in `refused_saves.rs`, with the expected failure `extension_by_the_creator_after_a_remote_save_in_place_is_refused`.
