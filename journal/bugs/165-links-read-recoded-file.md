# After `recode`, links and capabilities read the old bytes

Found by a model tester (admitted bugs).

**Symptom.** A link in a colleague's tree, a link that was made during the run, and a capability returned the old bytes after an acknowledged save. A restore pointed a link back at the old file.

**Cause.** The search for links cannot be complete, and no read checked the "replaced" mark.

**Fix.** The mark of `recode` has a label of its own, and the client fails every read of the latest version that has it. A mount refuses `open` instead, and `ln` refuses such a file. A restore keeps a link that leads to the copy, and names one that it cannot restore.

**Options.** Forwarding to the copy needs its key in the old file's metadata, which has no room. Failing the reads of open descriptors would end a running render with `SIGBUS`, so those keep reading, as after a rename.

**Cost.** Each read decrypts the metadata. A read by path that races with the replacement can fail with a conflict, and so does an open Python file or a read-only export. `truckee stat` fails like a read. On a mount, `stat` through an old link still shows the old attributes, because `rm` of that link needs them.

**Tests.** `link_that_the_search_misses_gives_no_old_bytes`, `links_follow_the_copy_and_old_capabilities_are_refused`, `lost_files_are_named_and_prevent_no_removal`.

**Second fix.** A `recode` that died between its decision and its last write left the old file readable. From feature level 1 on its transaction has a
[public record](155-bulk-commands-displace-files-in-use.md#a-lock-or-a-save-just-after-the-check), and a read that finds the pending mark looks up the outcome. Refusing every such read would make a live file unreadable after an abort.
It costs a new suffix, and two round trips for each read of a pending mark, which fails if that record is unavailable. Test: `recode_that_crashes_at_any_point_leaves_no_replaced_file_readable`.
