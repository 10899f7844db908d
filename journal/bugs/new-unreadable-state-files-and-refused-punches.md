# An unreadable state file prevented a start, and a refused punch was not repeated

**Found by** a model tester, as leads.

**Symptom.** A bad sector in `boot-history` or `peer-positions` made the server exit at each start. Space whose punch a full file system had refused stayed allocated.

**Cause.** `EIO` was treated as fatal, although a corrupt file is ignored. A failed punch was only logged.

**Fix.** An unreadable state file counts as corrupt. Up to 16,384 refused punches are repeated every second.

**What failed.** Nothing. An extent that has left the allocator's pool is not punched again.

**Cost.** None.

**Test.** `server_starts_with_unreadable_state_files` in `testing/testkit/tests/scenarios/log_damage.rs`, and `refused_punch_is_repeated` in
`crates/store/tests/store/space.rs`.
