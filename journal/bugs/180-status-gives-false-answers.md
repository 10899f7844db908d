# `status` gives a false "Yes" or "No"

**Found by:** model testers of the admitted limits and of large grids. **Open;** no fix has been tried yet.

| Symptom | Cause | Next to try |
|---|---|---|
| "Yes" above 100,000 shares, although a new file lacks two servers | A creator that exits at once never reports the shares that it could not confirm | Report them before the creation returns |
| "Yes" beside servers that answer the operator and withhold their replies from a client | Only the operator's own requests are tested | Clients report such servers to their peers, which needs a new message |
| "No" for up to an hour after the servers of a mount's unused allocation have failed | Fewer than R empty shares do not prove that the file has no version | Let the creator release an allocation that it has not used |

**Expected failures:** `answer_is_no_beside_servers_that_withhold_replies_from_a_client` and `unused_allocation_on_dead_servers_is_no_unreadable_file` in `crates/manager/tests/scenarios/status.rs`. The first row has none.
