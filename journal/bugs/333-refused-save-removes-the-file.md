# 333. A refused save removed the colleague's file

**Found by** a model tester of the clients and connectors.

**Symptom.** A save of a classic netCDF or Parquet file failed with `ESTALE` or `EBUSY`, and the colleague's file was then in the trash. `gcc -S` did the same.

**Cause.** Those programs unlink their output if its `open` fails. The mount refused such an `unlink` only after a refused backup rename.

**Fix.** After a process's `O_TRUNC` has failed with `ESTALE`, `EBUSY` or `EIO`, its next `unlink` of that name fails with `EBUSY`, unless it has opened the file since.
`gcc` cleans up in the parent process, so the parent gets the same guard. It ends when the parent opens the file, or a child rewrites it.
The parent's later removals are refused while another client has the exclusive lease, or its own base is stale.

**Failed attempts.** With only the first guard, a parent that opened the file or repeated its `unlink` removed a file that the colleague was still writing. With only the second, its `unlink` passed if the colleague closed the file just before it.
The second shares its key with the guard of the parent's own refused backup rename, so no `open` may end it.

**Options.** Checking the conflict again at the process's own `unlink` would miss a colleague who closes the file in between. Linux repeats an `unlink` after `ESTALE`, so that error would not hold.
Refusing every `unlink` until a read would keep the user of a long SMB connection from deleting the file.

**What remains.** A save that fails in its path walk is [bug 363](363-save-in-outage-removes-the-file.md).

**Cost.** `cp -f` no longer replaces such a file. A deliberate removal by the refused process or its parent takes a second attempt. The mount remembers 4,096 refusals.

**Tests.** `cleanup_after_a_stale_save_keeps_the_file`, `cleanup_after_a_busy_save_keeps_the_file`, `cleanup_by_a_parent_keeps_a_file_that_was_closed_after_the_refusal`, `parent_removes_no_file_that_another_client_is_still_writing`, `removal_by_a_parent_succeeds_after_its_child_has_repeated_the_save`, `open_by_a_child_keeps_the_guard_of_its_parents_backup_rename` and `removal_after_a_refused_save_succeeds_after_a_read_or_in_another_process`.
