# A server started on another server's data directory

**Found by** the model tester `admitted`.

**Symptom.** Eight servers ran on each other's disks. After the disks were put back, reads failed until `admin trust-disks`.

**Cause.** The directory did not name its server, so each took the other's boot history for its own rollback.

**Fix.** The first start writes the server's key to `server-id`. A server with another key exits before it writes anything.

**What failed.** Nothing. A directory of an earlier release has no such file, and belongs to the first server that starts on it.

**Cost.** One small file. A server with a new key needs an empty directory.

**Test.** `server_refuses_the_data_directory_of_another_and_leaves_it_unchanged` in `testing/testkit/tests/scenarios/log_damage.rs`. It fails with the fix reverted.
