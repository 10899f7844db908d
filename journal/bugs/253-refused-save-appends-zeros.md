# 253. A refused SMB save appends zeros to the colleague's file

**Found by** a model tester of the connectors.

**Symptom.** A stale save that set the size first got "access denied", but the colleague's file had grown by zeros, and no version had the intact one.

**Cause.** After `ftruncate` fails, `smbd` writes the last byte instead. No write past the end was checked.

**Fix.** A descriptor remembers a refused save, and each of its later writes and resizes is checked as that save, until one passes.

**Options.** Checking every write past the end would refuse programs that add records to a shared file.

**Cost.** None.

**Test.** `refused_save_is_not_continued_past_the_end`.
