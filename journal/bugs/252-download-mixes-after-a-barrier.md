# 252. A Samba download mixes two versions after a local save or an unrelated lock

**Found by** a model tester of the connectors.

**Symptom.** A download had old and new bytes if the colleague saved through the same gateway, or if the downloader's connection locked another file after a remote save.

**Cause.** Any local write, and any lock of the reader's process, ended the pass silently, and its next read got the new version.

**Fix.** An unfinished pass fails with `ESTALE` after another local process's rewrite. One that has followed an `fstat` also fails after a lock on another file, if its version was replaced. Within a split call, where Linux hides an error, `EINTR` comes first.

**Options.** Finishing in the old version would break the rule that locks and writes are barriers. Failing every pass after a lock on another file would fail a program that reads a header and then a record under a lock file.

**Cost.** Such a program fails once too, if it has called `fstat`, its reads are adjacent from offset 0, and a rewrite has changed the bytes that it has read. A local reader gets an error where ext4 mixes two versions.
Processes outside the mount's PID namespace count as one, so their rewrites still mix a pass that followed no `fstat`.

**Tests.** In `simulated/shown_sizes.rs`: `rewrite_by_another_local_process_fails_an_unfinished_pass`, `local_rewrite_during_a_split_call_fails_the_next_call_too` and `lock_on_another_file_fails_a_download_instead_of_mixing_it`.
