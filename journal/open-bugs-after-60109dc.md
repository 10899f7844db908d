# Losses, wrong answers and exposures that stay open after the fixes of 60109dc

The table has each such row of [the known issues](../docs/known-issues.md). A row with several causes is split, and one with several cases may have a test for only some.
Numbers with K or U are rows of an audit of this journal at 60109dc. "Level 0" is a grid before `admin upgrade finalize`.

| Rank | Meaning |
|---|---|
| 1 | Lost or wrong data in the core, from plain use or from one ordinary fault; a hung server; a serious security hole; a failure that can block CI |
| 2 | Any other loss, wrong answer, crash, hang or security hole |
| 3 | Any other broken promise |

A rank is that of the bug as it was found, or the worst of several, although what remains is often narrower. One in parentheses was not recorded for that bug, and follows from these definitions.

| Bug | Rank | Severity | Symptom | What was tried, or why no fix is possible | Expected failures |
|---|---|---|---|---|---|
| [K1](bugs/64-unfinished-rewrites.md) | (2) | Loss | A half-written file is committed at the `close` of a duplicate, or after a hidden kill | No fix is possible: the requests equal those of a last `close`. Searching the caller's descriptors was undone | `close_of_a_duplicate_descriptor_keeps_the_old_contents_in_place`, `killed_save_outside_the_pid_namespace_keeps_the_old_contents`, `crashed_save_of_another_user_keeps_the_old_contents` |
| [203](bugs/203-header-read-set-id-and-pin.md), [K2](bugs/61-stale-saves-replace-a-colleagues.md) | 2 | Loss | An unchecked save replaces a colleague's | No fix is possible: the requests equal a reload's. Refusing a creator's second save was built, and refused exporters that take turns | `stale_save_after_a_buffered_read_of_the_header_is_refused`, `stale_save_after_a_backup_copy_is_refused`, `stale_save_by_the_creator_after_a_blind_write_is_refused` |
| [U14](bugs/61-stale-saves-replace-a-colleagues.md) | (2) | Loss | So does one on one SMB gateway, after a header read, under a lock, or past a limit | Each equals a correct program's requests, or exceeds a bounded table. A refusal by the write's length was withdrawn | `stale_save_between_two_clients_of_one_gateway_is_refused`, `stale_write_at_offset_0_after_a_header_read_is_refused`, `stale_edit_under_a_write_lock_on_another_file_is_refused`, `running_process_keeps_its_bases_past_the_limit`, `stale_save_is_refused_if_64_names_precede_the_backup` |
| [154](bugs/154-saves-retain-no-version.md) | 2 | Loss | Versions are evicted after 128 rewrites | Refusing the 129th save was built and withdrawn. A list in several pages would fix it, and was not built | `whole_replacements_past_the_limit_stay_until_they_expire` |
| [154](bugs/154-saves-retain-no-version.md) | 2 | Loss | A rapid save after 16 through one descriptor retains nothing | Retaining at each acknowledgement was measured, and doubles an edit's bytes | `rapid_save_past_the_limit_of_its_descriptor_retains_its_parent` |
| [150](bugs/150-redirection-ignores-full-servers.md) | 2 | Loss | `command > f` lacks its last output if the servers fill | A commit in each call was built, and tore large writes. Reservations on the servers were not built | `redirection_gets_the_error_of_servers_that_fill_meanwhile` |
| [363](bugs/363-save-in-outage-removes-the-file.md) | 2 | Loss | pyarrow removes the file after a save that fails in an outage | A guard after a failed path walk was built, and withdrawn as a heuristic | `cleanup_after_a_save_in_an_outage_keeps_the_file` |
| [338](bugs/338-refused-save-keeps-its-extension.md) | 1 | Loss | A creator's refused SMB save leaves zeros at the end | Undoing the extension cut another save (360). The rest equals the growth of a file of records | `extension_by_the_creator_after_a_remote_save_in_place_is_refused` |
| [153](bugs/153-save-has-time-of-last-write.md) | 2 | Wrong answer | An edit keeps the time that a `stat` has shown | Narrowed. Changing a shown time breaks git, and any time is signed before its commit is visible | `edit_in_place_has_the_time_of_its_commit_after_a_stat` |
| [391](bugs/391-save-keeps-time-of-earlier-touch.md) | 2 | Wrong answer | An edit keeps the time of another machine's `touch` | Narrowed. The rest has the attributes of a later `touch -d`, which must stay | `edit_replaces_the_time_of_an_earlier_remote_touch` |
| [387](bugs/387-incremental-tar-misses-a-renamed-file.md) | 2 | Wrong answer | An incremental `tar` misses a renamed file | No attempt | `rename_advances_the_change_time` |
| [K6](bugs/66-large-writes-tear.md) | (2) | Loss | A crash leaves the start of a large write | No fix is possible for appends and `O_SYNC`: no request is marked as the last. `ENOSPC` on a full local disk was built and withdrawn | `large_append_is_committed_whole`, `large_synchronous_write_is_committed_whole`, `large_write_is_committed_whole_if_the_local_disk_is_full` |
| [U12](bugs/new-syncfs-commits-nothing.md) | (2) | Loss | `syncfs` commits nothing | Linux withholds the call. A dirty page whose write-back waits was tried | `unprivileged_syncfs_fails_during_an_outage` |
| [U9](bugs/new-write-to-a-removed-file.md) | (2) | Loss | Writes succeed after another machine's removal | No attempt to refuse them. Two options were rejected for their cost, and ext4 accepts them too | `write_fails_after_another_mounts_removal` |
| [U10](bugs/new-backup-removal-discards-appends.md) | (2) | Loss | Appends follow `f.1` into the trash | Checking every process was built, and refused an administrator's `rm` | `another_processs_removal_of_a_numbered_backup_keeps_remote_appends` |
| [K9](bugs/69-false-estale.md) | (2) | Wrong answer | Callers outside the PID namespace count as one | No fix is possible: their requests name no caller | `unmapped_rename_of_an_open_file_onto_its_link_reaches_the_mount`, `unmapped_refused_backup_save_leaves_the_name` |
| [133](bugs/133-mapped-store-is-dropped.md) | 1 | Loss | A store into an unlocked mapping is dropped beside a change of its page | A merge of bytes was built, and stored unwritten values (240). A closed mapping makes no call that could fail | `store_is_committed_beside_a_remote_write_to_other_bytes_of_its_page` |
| [138](bugs/138-append-offsets.md) | 2 | Loss | A write with `RWF_NOAPPEND` is appended | No fix is possible: its request equals an append | `positional_write_at_the_cached_size_is_not_appended` |
| [138](bugs/138-append-offsets.md) | 2 | Wrong answer | `tell` lacks other machines' appends | No fix is possible: Linux chooses the offset before any request | `unlocked_append_reports_its_offset` |
| [137](bugs/137-mount-cannot-reach-its-root.md) | 2 | Loss | A stalled large write is torn after a lazy unmount | Narrowed. Without the inode's lock nothing shows the end of a call | `stalled_write_stays_whole_if_the_mount_cannot_take_the_lock_of_its_inode` |
| [229](bugs/229-open-ignores-chmod.md) | (2) | Exposure | Another user opens a mapped file after a `chmod` | A check on an alias was built, and was withdrawn because it lost stores | `remote_chmod_of_a_mapped_file_is_checked_on_a_new_inode` |
| [134](bugs/134-local-call-mixes-copy.md) | 2 | Wrong answer | A local call cuts or mixes a `sendfile` copy | Narrowed. The rest equals a correct program that locks and reads its mapping; a wider revocation crashed those (213) | `strangers_lock_does_not_mix_a_copy_through_a_writable_descriptor` |
| [130](bugs/130-removed-file-keeps-link-count.md) | 1 | Wrong answer | The link count is wrong after a move and a removal, or with a read capability | No attempt at these cases. They need a record in the file or in its first directory | `link_count_is_0_after_a_removal_from_another_directory`, `link_count_is_1_after_a_rename_on_a_mount_of_a_read_capability` |
| [132](bugs/132-unlock-and-rename-precede-commit.md) | 1 | Wrong answer | The next holder of a lock reads the contents before an open rewrite | A commit at the unlock published half-written files (239). Marks fixed the main case. A mark on a locked file would fail `open` of a PID file; no attempt at the other cases | `next_holder_does_not_read_the_old_contents_of_a_file_with_its_own_lock`, `next_holder_does_not_read_the_old_contents_through_an_earlier_pin`, `next_holder_does_not_read_the_old_contents_through_an_earlier_mapping`, `next_holder_at_feature_level_zero_does_not_read_the_old_contents`, `library_holder_of_a_recreated_lock_file_does_not_read_the_old_contents` |
| [132](bugs/132-unlock-and-rename-precede-commit.md) | 1 | Wrong answer | An unlock does not commit a parent's mappings | That was built, and failed unrelated unlocks (241) | `unlock_commits_the_mappings_of_an_ancestor` |
| [132](bugs/132-unlock-and-rename-precede-commit.md) | 1 | Wrong answer | An unlock does not commit a mapped file that is still locked | That was built, and took quadratic time | `unlock_commits_a_mapped_file_that_is_still_locked` |
| [132](bugs/132-unlock-and-rename-precede-commit.md) | 1 | Wrong answer | Under a lock, `stat` shows the old size of a rewrite that stays open | An error made the file look missing (399) | `next_holder_does_not_see_the_old_size_of_a_rewrite_that_stays_open` |
| [K12](bugs/new-untouched-mapping.md) | (2) | Wrong answer | A mapping has new bytes at the old length, or switches versions | No fix is possible: `mmap` sends no request. A pin at each `fstat` was built, and made `sendfile` stale | `untouched_mapping_shows_one_version`, `mapping_keeps_its_version_at_its_own_fstat` |
| [U29](bugs/67-new-mapping-raises-sigbus.md) | (2) | Wrong answer | A new mapping of an earlier descriptor has the old version | No fix is possible: an inode has one page cache. A frozen size was tried | `new_mapping_of_an_earlier_descriptor_has_the_latest_version` |
| [K13](bugs/new-asynchronous-copy-has-another-size.md) | (2) | Wrong answer | An asynchronous read ends early | No fix is possible: Linux answers it without a request | `read_at_the_old_size_returns_another_machines_growth`, `copy_beside_older_pages_has_the_size_of_its_version` |
| [K14](mount-barriers.md) | (2) | Wrong answer | Unrelated processes' pages stay old after a lock | Dropping them would mix a copy, and refusing them would raise `SIGBUS` | `sendfile_returns_no_old_version_after_an_unrelated_lock` |
| U27 | (2) | Wrong answer | `flock` on a directory succeeds on two machines | No fix is possible: Linux sends no request | `flock_of_a_directory_excludes_another_mount` |
| [U28](bugs/65-sequential-copy-mixes-rewrite.md) | (2) | Wrong answer | A copy that reads out of order mixes versions | No attempt. A refusal would also fail a program that polls a record | `copy_that_reads_out_of_order_has_one_version` |
| [261](bugs/261-read-is-cut-at-the-old-size.md) | 1 | Wrong answer | A buffered read of an earlier size cuts a larger save | Narrowed. The rest equals a read of the latest version's header | `buffered_read_of_the_shown_size_has_one_version` |
| [339](bugs/339-large-read-of-shown-size-is-short.md) | 2 | Wrong answer | One read of over 1 MiB gets a short count | Failing its first request was built, and failed plain copies. `close` reports it | `split_read_of_the_shown_size_returns_no_part_of_a_larger_version` |
| [354](bugs/354-curl-copy-is-cut.md) | 2 | Wrong answer | `curl file://` ignores `ESTALE` | No fix is possible: no reply is right for both curl and a reader that follows the save | `read_of_the_shown_size_succeeds_after_a_larger_save` |
| [155](bugs/155-bulk-commands-displace-files-in-use.md), [172](bugs/172-purge-frees-recent-write.md), [178](bugs/178-killed-removal-and-copy.md) | 1 | Loss | At feature level 0, a removed tree accepts writes, stays open, or cannot be restored | Fixed at level 1. No attempt at level 0, which lacks the records. | `short_purges_at_feature_level_zero_close_a_tree_whose_removal_has_crashed`, `file_of_a_removed_directory_refuses_writes_at_every_feature_level`, `file_that_was_written_after_its_check_is_restorable_at_feature_level_zero` |
| [155](bugs/155-bulk-commands-displace-files-in-use.md), [255](bugs/255-bulk-command-replaces-locked-link.md) | 1 | Wrong answer | A bulk command removes a link, or entries beside a file, just after their lock | A second check reports the entries. Conditions or leases on every file were rejected for their cost, and a lock names no path | `lock_stops_the_removals_beside_it_that_have_not_begun`, `link_removal_fails_or_the_racing_lock_is_refused` |
| [288](bugs/288-backup-deletes-moved-directory.md) | (2) | Wrong answer | `sync` misses an entry that moves twice | Narrowed by repeated walks. No sequence of listings excludes it | `file_that_moves_during_the_first_scan_and_the_walk_keeps_a_copy` |
| [381](bugs/381-sync-misses-write-in-progress.md) | 2 | Wrong answer | `sync` misses a direct, asynchronous or remote write in progress | Fixed for buffered local writes. No attempt at the rest | `write_that_is_in_progress_behind_an_export_is_copied` |
| [330](bugs/330-sync-to-mount-changes-linked-file.md), [367](bugs/367-sync-to-mount-changes-link-that-replaced-copy.md) | 2 | Exposure | `sync` to an export changes a link's file | Fixed on mounts. SMB and NFS 3 pass no query for the entry's kind | `sync_to_an_export_changes_no_link_to_its_moved_copy` |
| [382](bugs/382-sync-follows-replacing-symbolic-link.md), [392](bugs/392-sync-writes-through-replacing-symbolic-link.md) | 2 | Exposure | A symbolic link redirects one step of `sync` | Narrowed by a check before each step. `openat` throughout would fix it, and was not built. The source's case has no expected failure | `symbolic_link_that_replaces_a_checked_destination_directory_is_not_followed` |
| [294](bugs/294-restore-omits-live-write-ahead-log.md) | (2) | Loss | A tree's restore omits a database's journal | No fix is possible: that removal sends the requests of a commit | `journal_is_restorable_if_the_lock_holder_removes_its_database_too` |
| [342](bugs/342-restored-log-overwrites-replaced-database.md) | 1 | Loss | A tree's restore returns an earlier database's journal | Narrowed. The trash record has no room for the database's identifier. The case of a taken name has no test | `restored_tree_has_no_log_of_a_renamed_database` |
| [121](bugs/121-liar-changes-a-snapshot.md) | 2 | Wrong answer | At level 0, a liar changes a file in a snapshot | Fixed at level 1. No attempt at level 0, whose servers have no fence | `snapshot_at_feature_level_zero_does_not_change_if_a_liar_hides_a_write` |
| [312](bugs/312-write-enters-snapshot-on-a-grown-grid.md) | (2) | Wrong answer | At level 0, a later write enters a snapshot of a grown grid | Fixed at level 1. No attempt at level 0, whose servers have no search | `creation_at_feature_level_zero_fails_while_a_read_quorum_of_an_earlier_default_lacks_it` |
| [117](bugs/117-client-clock-or-pause-ends-retention.md) | 2 | Loss | At level 0, a paused remover's entry gets no period | Fixed at level 1. Release 0.3.0 cannot decode the flag | `paused_remover_at_feature_level_zero_shortens_no_retention` |
| [165](bugs/165-links-read-recoded-file.md) | 2 | Wrong answer | `stat` on a mount and open descriptors show a recoded file | No attempt: `rm` needs that `stat`, and mappings would get `SIGBUS` | `link_that_the_search_misses_gives_no_old_size` |
| [369](bugs/369-killed-trash-restore-exposes-recoded-file.md) | 2 | Wrong answer | At level 0, a killed `recode` or restore leaves the old bytes readable | Fixed at level 1. Release 0.3.0 has no public record of the outcome | `crashed_restore_of_feature_level_zero_leaves_no_recoded_file_readable` |
| [184](bugs/184-reviewer-salvages-cut-version.md) | 2 | Exposure | A reader salvages a replaced version | Narrowed. A server that hears from nobody cannot know of the save | `reader_cannot_salvage_a_version_from_servers_that_are_cut_off_from_their_peers` |
| [269](bugs/269-library-commits-after-exception.md), [304](bugs/304-exception-still-commits-partial-file.md) | (2) | Loss | Python commits a partial file after an exception | Fixed for listed libraries. The rest equals the program's own `flush`. An unclosed file commits by design | `test_exception_discards_the_changes_of_an_unclosed_file`, `test_exception_discards_the_changes_of_an_unlisted_library`, `test_exception_discards_the_text_of_an_io_wrapper_after_tell` |
| [389](bugs/389-finalizer-of-a-writer-commits.md) | 2 | Loss | h5py's finalizer commits a partial file | Fixed for `wave`. A compiled finalizer has no frame, and no fix was built | `test_finalizer_of_a_library_leaves_the_commit_to_its_file` |
| [397](bugs/397-unclosed-file-is-lost-at-exit.md) | 1 | Loss | An unclosed file of a daemon thread or an `atexit` handler commits nothing | Fixed for other files. A daemon thread may be in mid-save; no attempt at the handler's case | `test_exit_commits_a_file_that_an_earlier_exit_handler_has_opened` |
| [374](bugs/374-append-queues-behind-a-python-lock.md) | 3 | Loss | A queued write goes to the trash after a lock of under 0.5 s | Narrowed: a queued edit fails once it sees a lock. No attempt at a lock between two of its checks | `queued_append_fails_after_a_lock_under_which_its_file_is_removed` |
| [405](bugs/405-exit-commits-an-unfinished-block.md) | 1 | Loss | The exit discards an unclosed file that is still in use, and its code stays 0 | It prints an error. Only `os._exit` could change the code, and that skips other finalizers | `test_exit_fails_if_it_discards_an_unclosed_file` |
| [194](bugs/194-exclusive-creation-has-several-winners.md) | 2 | Loss | A Samba rename replaces a new file | It is smbd's check. CTDB and Samba 4.22 were tried | `rename_without_replacement_keeps_a_file_of_another_machine` |
| [194](bugs/194-exclusive-creation-has-several-winners.md) | 2 | Wrong answer | Two gateways grant one exclusive lock | smbd sends a read lock, in 4.22 too. CTDB fixes it, but cannot be packaged | `exclusive_lock_through_a_read_only_handle_excludes_another_gateway` |
| [345](bugs/345-smb-download-beside-local-save.md) | 2 | Wrong answer | A read gets half of a save on the same machine | It equals `tail` of a running program's log. A refusal for `smbd`'s descriptors was built, and failed readers of logs | `download_that_opens_during_a_local_rewrite_gets_a_complete_version`, `reopened_descriptor_reads_no_unfinished_rewrite_of_another_process` |
| [404](bugs/404-smb-download-is-empty.md) | 2 | Wrong answer | An SMB download before a save's first byte is empty | No attempt. Refusing the `open` would fail readers of logs | `reopened_descriptor_gets_no_empty_contents_of_an_unfinished_rewrite` |
| [119](bugs/119-late-change-under-next-holder.md) | 1 | Wrong answer | At level 0, a dead holder's change applies under the next holder | Fixed at level 1. No attempt at level 0, whose servers count no dead holders | `unfinished_write_does_not_apply_under_the_next_holder_at_any_feature_level` |
| [265](bugs/265-removed-lock-file-loses-fence.md) | (2) | Wrong answer | So it does if the lock file is created again | An earlier recovery by the servers was built, and applied such writes more often. Three options are untried | `unfinished_write_does_not_apply_under_the_holder_of_a_new_lock_file` |
| U32 | (2) | Wrong answer | Two copies of a virtual machine hold one lock | An idle client replaces its identifier. No attempt for a held lease: both copies send the same requests | `copies_of_a_virtual_machine_do_not_share_an_exclusive_lease` |
| [K21](limits-past-the-fault-model.md) | (2) | Loss | Four liars or old disks hide a write | Beyond the fault model. A higher threshold was built, and blocked a restart without two racks | `four_old_disks_hide_no_write_with_three_servers_down`, `synced_write_that_the_disk_drops_in_a_power_loss_is_a_rollback` |
| [U20](limits-past-the-fault-model.md) | (2) | Loss | Four old disks give a version two winners | Beyond the fault model. An alarm at five acceptances was built, and broke healthy files | `lost_write_without_a_root_raises_the_fork_alarm` |
| [U22](bugs/new-rollback-within-a-round.md) | (2) | Loss | A rollback within a round, or with memory, counts as a lie | Boot vectors fix the first in the model, and are not in the product. No attempt at the second | `rollback_within_a_round_hides_no_write`, `rollback_with_restored_memory_hides_no_write` |
| [105](bugs/105-reinstalled-hosts.md) | 2 | Loss | A reinstalled host starts empty | Narrowed. The rest equals a new grid without two racks, which must serve | `reinstalled_hosts_wait_while_two_racks_are_silent` |
| [266](bugs/266-takeover-beside-lost-servers.md) | (2) | Loss | A takeover discards a write beside four lost servers and two liars | Fixed for a confirmed write. The rest equals a writer that died after two acceptances | `acknowledged_proposal_is_not_discarded_beside_four_lost_and_two_lying_servers` |
| [U23](bugs/new-unconfirmed-holders-corroborate.md) | (2) | Loss | Former servers' keys certify a losing write | Narrowed. Two further rules gained nothing in the model, and the rest equals a true certificate | `former_members_cannot_certify_a_losing_body_that_w_members_claim` |
| [180](bugs/180-status-gives-false-answers.md) | 2 | Wrong answer | Above 100,000 shares, `status` gives a stale "Yes" | Narrowed. No process knows of unread damage, or of a killed writer's stragglers | `status_covers_an_editor_that_is_killed_before_it_forwards_its_root` |
| [180](bugs/180-status-gives-false-answers.md) | 2 | Wrong answer | `status` misses servers that ignore only a client | No attempt. Until a client meets them, every process sees an honest grid | `answer_is_no_beside_servers_that_withhold_replies_from_a_client` |
| [352](bugs/352-roster-lowers-the-feature-level.md) | 2 | Loss | A diverged roster with an equal serial keeps a client at level 0 | Fixed for higher serials. No attempt at equal ones, which changes every handshake | `client_with_an_equal_serial_is_refused_or_gets_the_feature_level` |
| U34 | (2) | Loss | A modified client ends a file's versions in snapshots | No attempt | `snapshot_outlasts_a_write_that_does_not_retain_its_parent` |
| U34 | (2) | Exposure | Lying servers give retained versions to a read capability | No attempt. All versions have one read key | `lying_servers_reveal_no_retained_version_to_a_read_capability` |
| K25 | (2) | Wrong answer | `audit` misses reads from a client's cache | No fix is possible: no server sees them | `audit_counts_the_reads_from_a_clients_cache` |
| [334](bugs/334-log-names-the-stated-writer.md) | (2) | Wrong answer | `log` names the writer that a client states | No attempt. A credential names a machine, and not its user | `log_does_not_name_a_writer_that_the_client_has_only_stated` |
| [U37](bugs/new-client-evicts-its-access-records.md) | (2) | Exposure | A client pushes its lines out of an access log | `audit` shows the gap. No bounded log keeps every line; a quota is untried | `credential_cannot_evict_its_own_record` |
| [U36](stateless-entropy.md) | (2) | Exposure | Two copies of a virtual machine reuse a connection's keys | No attempt. No portable signal tells a process of a restore | `copies_of_a_connection_use_different_key_streams` |
| [K20](rekey.md) | (2) | Exposure | A former user's capability still works | No attempt. Rekeying is a feature that is only designed | None |
| [U33](rekey.md) | (2) | Exposure | A snapshot gives lasting access to a moved file | No attempt. It needs rekeying | None |
