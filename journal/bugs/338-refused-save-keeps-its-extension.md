# 338. A refused SMB save left its extension in the colleague's file

**Found by** a model tester of the clients and connectors, as a variant of [bug 253](253-refused-save-appends-zeros.md).

**Symptom.** A stale save set a larger size, and its write at offset 0 got "access denied". The colleague's file kept the added zeros. It took a preview of the colleague's version, or a creator whose colleague had kept the size.

**Cause.** An extension is checked as an edit, which those two may make. The overwrite after it gets the stricter check, whose refusal undid nothing.

**Fix.** A refused save restores the size from before its descriptor's extensions. That requires that nothing could have used the new range: the descriptor has kept the exclusive lease,
is the only writable one, has no mapping, and no other change has followed.

**Options.** Checking an extension as an overwrite would refuse a creator that grows a shared file of records.

**What remains.** The zeros stay if another descriptor of that mount can write the file, or the saver holds a write lock on it. No byte of the colleague's is lost then.

**Cost.** The file gets a new modification time, although its contents are those of the colleague's version.

**Test.** `refused_save_undoes_its_extension_unless_another_process_has_written`.
