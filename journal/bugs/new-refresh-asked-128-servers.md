# An open file was not found beyond 128 servers

**Found by.** The model tester `scale`, as a lead.

**Symptom.** After all servers of an open file were replaced, its reads failed for good if 128 other servers ranked above the new ones, as full or heavier servers can.

**Cause.** The search for a newer placement asked only the first 128 servers in rendezvous order.

**Fix.** It asks all servers in growing waves, as opening a file does.

**What failed.** Nothing.

**Cost.** While an open file has no quorum, its client asks every server once in 2 s.

**Test.** `open_file_is_found_behind_many_servers_of_a_higher_rank` in `large_grids.rs` of the manager's scenarios.
