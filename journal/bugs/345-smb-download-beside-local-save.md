# 345. An SMB download beside a save through the same gateway got no complete version (partly fixed)

**Found by** a model tester of the clients, as a gap in the fix of bug 252.

**Symptom.** A download that opened during the save succeeded with its first half. A save on the download's own connection gave 60,000 old and 540,000 new bytes. A local disk does the same.

**Cause.** An unfinished rewrite is visible to local processes, and the reader trusts its size. `has_other_rewrite` exempted the reader's own process, which serves a whole SMB connection.

**Fix.** A partial copy, and the shown size of a reopened descriptor, are exempt only from a rewrite through the same descriptor.

**A failed attempt.** A read-only reopened descriptor, which is what `smbd` has, got `ESTALE` during another process's unfinished rewrite. That [made the logs of running jobs unreadable](403-running-log-is-unreadable.md), and was withdrawn: it guessed who `smbd` is, and failed on every run, whereas this bug needs a race and exists on a local disk.

**Options.** Failing only the request at the shown size would miss a client that sets the final size first, and leave zeros in the download.
Failing descriptors that were opened by path would fail `tail` and Node on the log of every running program that has opened it with `O_TRUNC`.

**What remains.** A download that opens during the save sees the unfinished rewrite, as on ext4. A reader of a running job's log sends the same requests.

**Cost.** A program that has called `fstat`, read a part of a file and then emptied it through another descriptor gets one `ESTALE` at the adjacent read.

**Tests.** `rewrite_by_its_own_process_does_not_mix_a_download`, `pass_continues_in_a_rewrite_through_its_own_descriptor` and `reopened_descriptor_reads_a_rewrite_of_its_own_process_only_with_a_later_size`.
Expected failures: `download_that_opens_during_a_local_rewrite_gets_a_complete_version` and `reopened_descriptor_reads_no_unfinished_rewrite_of_another_process`.
