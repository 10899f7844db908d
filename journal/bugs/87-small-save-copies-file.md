# A small save copied the whole file

**Found by** a design review, and a trial with OpenUSD.

**Symptom.** A save of a few kilobytes after a reload, or `echo x > f`, moved 4.8 times the file's size. It failed with `ENOSPC` if a copy did not fit, and other clients' appends failed with `EBUSY` meanwhile.

**Cause.** Files cannot share segments, so the mount kept a version by downloading it and uploading it to the trash.

**Fix.** The save [retains its parent](../mount-retention.md), which has the measurements. Existing copies stay in the trash until they expire.

**Test.** `retaining_commit_takes_one_round_trip` and `small_save_sends_bytes_in_proportion_to_its_payload` in `crates/mount/tests/simulated`. The fixture of format 4 has a copy.
