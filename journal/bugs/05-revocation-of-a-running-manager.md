# A running manager was revoked, and its files could not be opened

**Found by.** The model tester `operator`.

**Symptom.** `admin credential revoke` succeeded without `--force` while the manager was draining a server, and the files that it
moved next could only be salvaged. It took a restart of the first rack, or a revocation by key.

**Cause.** The only guard was one look at the announcements, which servers keep in memory, and it compared names. Nothing covered
the time between the re-signing and the roster.

**Fix.** The check compares keys, and watches for 12 s, in which any running manager renews its announcement. No check can see a
paused manager, so a second scan follows the roster. It signs each placement that still has the revoked signature again, with the
same epoch. That needs no decision: over two servers must list the placement, so an honest one installed it while it was valid,
and its predecessor must lack the W members to decide another. Repeating the command repairs the files of earlier revocations too.
`--force` skips this step, because a thief may have signed the placement.

**What failed.** Two rosters, of which the first only stops the key from connecting, would need a new signed field in a stored
format.

**Cost.** Revoking a manager, or an unlisted key, takes 12 s and one scan longer.

**Test.** `revocation.rs` in the manager's scenarios, and `running_manager_is_not_revoked_by_a_key_that_the_list_lacks` in
`admin.rs`.
