# Space that blocked removals or stayed taken

**Partly fixed. Found by** model testers of the store and of the admitted limits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `capacity` far below a server's use blocked `rm` | Removals could exceed the quota by half of the headroom, whatever the use | That allowance starts at the lowest use since the start, if that is above the quota | `store_above_a_lowered_quota_keeps_its_reserve_for_removals` |
| Freed metadata stayed allocated until a restart | Only the extent just freed was punched, not the short ones that it merged with | The punch extends into both neighbours | `metadata_that_is_freed_in_short_extents_returns_to_the_file_system` |
| At 90% nothing relieved the fullest disk | No target could exceed 85% | An overfull server also sheds to a target that stays emptier than it, and writable | `full_server_sheds_shares_to_targets_that_are_nearly_full` |
| A deleted file keeps 2.7 kB on each server | Its last root is the only proof of the deletion, for a server that was down and for a rename's decision | Open. Freeing it needs evidence that every former member and every reader is done with it | `deleted_files_keep_no_space`, an expected failure |

**Cost.** Each restart above the quota grants the allowance again. A nearly full grid moves more shares.
