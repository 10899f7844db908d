# A sequential copy returned half of a rewrite

**Found by:** the model tester `known`.

**Symptom:** `dd` or `cat` exited with 0 and had copied the start of one version and the end of the next.

**Cause:** Each read got the latest version. Only requests of over 1,020 KiB were joined, and only for a second.

**Fix:** A rewrite stores its time in the file's attributes. A descriptor's consecutive reads from offset 0 pin their version, and finish in it if
that time changes. Other changes stay visible to the next read.

**What failed:** Comparing hash trees cannot tell a rewrite from an edit that covers the reader's position. Failing such a read needs no pin, but
would fail every slow copy of a file that is saved often.

**Cost:** One pin request, which nothing waits for, when a read from offset 0 does not reach the end. A rewritten file's metadata is 16 bytes longer.
A descriptor that continues a pass much later gets the old version. Programs that replace a file with the library's own calls set no time, unless they
use `mark_rewritten`.

**Test:** `sequential_reads` in `crates/mount/tests/simulated`.

A tester found two faults in the first version of this fix, which `sequential_reads` now covers. A buffered reader reads the end twice, and got the tail of a longer rewrite.
Only a lock or write through the reading descriptor itself ended a pass, so another descriptor's lock or write was followed by old bytes.
Each descriptor also had its own pin, so 900 idle ones exhausted a file's pins. They now share one for each version, which has no test of its own.

**What remains.** A copy still mixes versions if it reads out of order, or if the replacement lacks `mark_rewritten`. ext4 mixes both too. Failing a read after any change of what its descriptor has read has not been built:
it would also fail a program that polls a record, or reads a database without a lock, which sends the same requests. `--pin` avoids both. The expected failure is `copy_that_reads_out_of_order_has_one_version`.
