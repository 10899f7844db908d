# 415. Idle uploads of new files hold all slots of their credential (open)

**Found by** a model tester of the fix of bug 393, which has caused it.

**Symptom.** With 515 idle `job | truckee put - NEW` commands of one credential on ten servers, a `put` of 5 MiB exits with 4, and a mount's `fsync` of 20 MiB fails. The message names the limit of 512.

**Cause.** An idle first upload keeps an empty staging on each of its ten servers, which counts as an upload.

**Why the fix of 393 stays.** Without it, one such command loses its job's output after an hour. This bug loses nothing, and takes 512 commands for each ten servers.

**Options.** Neither was tried. A server could evict empty stagings, but their clients begin another each second. A client could begin after a minute, which lets `admin remove` end a younger upload again.

**Test.** `idle_first_uploads_leave_a_slot_for_another_upload`, an expected failure.
