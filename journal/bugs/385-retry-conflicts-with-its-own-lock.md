# 385. A conditional write after an outage got a false conflict (partly fixed)

**Found by** a model tester of the clients.

**Symptom.** A write to a path failed as unavailable. After the servers had returned, a write or deletion with the current tag got 412 or exit code 3, although nobody had written.

**Cause.** The unavailable commit left its lock on the entry. The retry checked its base, and then aborted that lock with an empty version of the file.

**Fix.** An unavailable commit is never applied, so it removes its lock. If a lock stays, because its writer died or its directory was down too, the next write aborts it and follows that empty version.
It follows only a version that this very call has committed: equal contents prove nothing, since a rival may have changed the extended attributes. A conditional edit has its version to itself, so that version holds no other change.

**What remains.** The empty version is a new version. So a tag that was read before it is outdated for everyone but the aborting write, and a conditional deletion that has to abort such a lock gets one conflict.
Its abort happens in any of several reads of the entry, and the transaction would have to carry the followed version through them. That was not tried.

**Cost.** An unavailable write fails up to 1 s later if its directory is unavailable too.

**Tests.** `an_unavailable_commit_to_an_entry_removes_its_lock`, `a_conditional_commit_to_an_entry_succeeds_after_an_outage_of_its_directory` and `one_of_two_conditional_commits_succeeds_after_a_killed_writer`.
`a_conditional_removal_succeeds_after_an_outage_of_its_directory` is the expected failure.
