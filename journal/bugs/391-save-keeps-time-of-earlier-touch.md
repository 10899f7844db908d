# 391. A save kept the time of a `touch` that came before its last write (partly fixed)

**Found by** a model tester of the clients, as a regression.

**Symptom.** A program had an unfinished overwrite while another machine touched the file and ran `make`. It then wrote, called `fchmod` and closed. The file had the time of the `touch`, so `make` kept its stale output.

**Cause.** A commit keeps a modification time that differs from its base's, if the change time follows its last write. The `touch` made the first true, and the `chmod`, which is committed at once, the second.

**Fix.** A rewrite always gets the time of its commit, unless a program on its mount has set one after its last write. A time that this mount commits becomes the base of later writes.

**What remains.** An edit in place, or a write to a file that was empty, keeps the time of another mount's `touch` that falls between two of its buffered writes, if a `chmod` or `chown` follows before their commit.
The stored attributes then equal those after a `touch -d` that has followed the last write, which must stay.

**Cost.** Another mount's `touch` between a rewrite's last write and its `close` is replaced.

**Tests.** `rewrite_replaces_the_time_of_an_earlier_touch`, `edit_replaces_the_time_of_an_earlier_local_touch`, and the expected failure `edit_replaces_the_time_of_an_earlier_remote_touch`.
