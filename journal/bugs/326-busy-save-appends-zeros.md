# 326. An SMB save that got `EBUSY` appended zeros to the colleague's file

**Found by** a model tester of the clients and connectors, as a variant of [bug 253](253-refused-save-appends-zeros.md).

**Symptom.** A stale save set the size while the colleague was still writing. It got "access denied", but the colleague's file had grown by zeros.

**Cause.** The descriptor remembered only a refusal by the check of its base. `EBUSY` precedes that check, so `smbd`'s write of the last byte was an unchecked write past the end.

**Fix.** It remembers every failure to begin a save.

**Cost.** After `EBUSY` or `EIO` at its first change, a descriptor's write past the end is checked as that change was.

**Test.** `busy_save_is_not_continued_past_the_end`.
