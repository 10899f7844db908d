# Open: a stopped `put` creates its file without some shares

**Found by.** A model tester.

**Symptom.** `put` was stopped for 12 s within its first 35 ms. It exited with 0, and 2 and 9 of 60 files lacked one to three shares on a healthy grid.
A manager adds them later.

**Cause.** Probably, from reading the code: connections that the pause has broken mark their servers as down, so the creation settles for a write quorum.

**Fix.** None has been tried.

**Test.** None yet.
