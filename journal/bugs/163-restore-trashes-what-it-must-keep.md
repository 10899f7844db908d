# A restore trashes what it must keep

Found by a model tester (backup).

**Symptom.** With exit code 0, a restore trashed the owner of a link that it restored, copied a directory and trashed the original, and after a 9 s outage trashed 256 of 600 copies by `recode`. The purge then ended links and versions.

**Cause.** Nothing related new entries to the links of the snapshot. A directory could not leave one that was still in the trash. Any error while reading the predecessors of a file counted as "none".

**Fix.** An entry that owns a linked file stays. Trashed ancestors that the snapshot has come back under temporary names as soon as an entry must leave them. A directory in the way of the target is searched before it is trashed. An outage in the scan is a failed entry, after which the run copies nothing and takes no file from the trash.

**Options.** Repeating the directory pass until nothing moves still copies needlessly if one true copy lies between two moves, and costs a pass for each level.

**Cost.** A new file that stays unreadable makes every restore of its tree incomplete, until it is purged or tombstoned.

**Tests.** `owner_of_a_restored_link_stays`, `files_are_moved_back_from_trashed_and_displaced_directories`, `new_file_that_cannot_be_read_is_not_trashed`.

## A copy after six conversions or 16,384 versions

**Cause.** A copy lists its predecessors in the metadata of version 1. That has room for about six, and servers forget it.

**Fix.** A copy's write secret keeps 8 bytes of the original's and counts the conversions in 2 more. Its other 176 bits are random. The list still decides where it reaches, because it also serves read-only links and the copies of release 0.3.0.

| Option | Why not |
|---|---|
| A hidden extended attribute | Every `getxattr` of a copy would read a segment, and a file with attributes cannot be emptied on a full grid |
| A field in the directory entry | Entries with long names are at their size limit inside an intent, and `ln` of a capability has no entry to copy it from |
| A pointer in the old file | The chain breaks at the first purged copy |
| Derive the copy's key from the old one | An old capability would give access to the copy |

**Cost.** None in requests or formats. A read-only link has no write secret, so beyond the list a restore still names it as one that it cannot restore.

**Tests.** `link_outlasts_a_restore_after_many_conversions`, and the slow `link_outlasts_a_restore_after_the_servers_forget_the_first_version_of_a_copy`, which runs with `--ignored`.

## A false list of predecessors

**Symptom.** Any file can list any predecessor. A restore moved such a file from an inbox to the path of the listed one, and wrote the snapshot's bytes into it. It also kept a link that had been redirected to one.

**Fix.** A copy counts if its write secret has the original's family, which takes that write capability. A copy by release 0.3.0 has none. It counts in the original's directory, whose writers
can write the original anyway, and for a link whose own file is recoded or deleted.

**Cost.** A copy by release 0.3.0 that has since moved to another directory [stays beside the original](364-restore-trashes-moved-copy-of-old-release.md).

**Second fix.** A writer of a link's directory could still redirect a link whose file was recoded or deleted. Such a copy now counts only if it has the snapshot's bytes. Otherwise the link stays, and the restore names it and exits with 1.
Replacing the link is no option, since its own file is unusable. That also affects true copies outside the target that have no proof: those of release 0.3.0, and those behind a read-only link. Each restore reads both files, and reports the link once the copy has been edited.

**Tests.** `false_predecessor_list_redirects_no_file`, `false_predecessor_list_redirects_no_link`.
The second fix has `false_predecessor_list_redirects_no_link_to_a_recoded_file` and `false_predecessor_list_redirects_no_link_to_a_deleted_file`.
