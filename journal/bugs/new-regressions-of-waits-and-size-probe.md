# The new waits and the size probe failed or delayed valid calls

**Found by.** A model tester.

**Symptom.** `SIGCHLD` or Ctrl-Z failed a waiting write with `EINTR`. A blocking upgrade got `EDEADLK` behind one that was about
to give up. A lock waited for any rename in the root, and for a blocked truncation. After a lost lock, one append to a file that
its holder had created was still committed.

**Cause.** Any signal ended a write. Both kinds of upgrade look alike in the servers' queue. The probe's first lookup needed the
root's lock, and Linux adopts no size during a truncation. The exemption of new files relied on a conditional commit, which an
append does not have.

**Fix.** Only a pending `SIGKILL` ends a write. A blocking upgrade reports a deadlock only after the longest wait of a
non-blocking one. The probe's names are in a hidden directory that is cached at the start. Behind a blocked truncation a notification
raises the size. Nothing can lower it then, so after a shrink the lock fails with `EAGAIN`, or waits interruptibly: granting it would let `sendfile` pad with zeros. A new file is exempt only under its lease, or if it was created after the loss.

Linux holds back the later appends and truncations of an inode, so their busy timeouts added up. While one waits, the mount now joins the
queue of the inode's lock five times in a timeout. A call that gets the lock first counts from the time of that marker.

**What failed.** Failing a request that directly follows a timeout was rejected: a call that has just arrived looks the same, and would
no longer wait.

**Cost.** `EDEADLK` between mounts takes over 2 s.

**Test.** `waits.rs` in `crates/cli/tests/mount`;
`deadlines::blocking_upgrade_outlasts_one_that_must_not_block`;
`lost_locks::append_to_a_file_that_was_created_before_the_loss_is_refused`.
