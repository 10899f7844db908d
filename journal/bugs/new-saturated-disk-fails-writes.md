# Open: sustained writes on a saturated disk failed

**Found by** a model tester's script, which overwrites random 8 KiB blocks of a 1 GiB file on a mount for ten minutes.

**Symptom.** In two of three runs, `pwrite` failed with `EIO` after 31 s and 86 s, although all ten servers were up. They shared one disk with builds and the test suite.
The third run passed, beside one of commit 16de564. Those two made 528,000 writes each, and their slowest took 30 and 31 s.

**Cause.** Not confirmed, since the script discards the mount's log. The write probably reached the mount's stall timeout while it waited for the buffer.

**Fix.** None has been tried.

**Test.** None.
