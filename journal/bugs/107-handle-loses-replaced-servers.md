# Snapshot mounts, exports and site caches lost a file whose servers were replaced

**Found by** model testers of administration and of access.

**Symptom.** Once eight of a file's servers were drained and removed, every read through a handle that was already open failed, while a new client read the file.

**Cause.** Reads of a fixed version run no freshness round, so only a round's search after 1 s could find the new placement. A call to a server that the roster lacks fails at once, so the round always ended earlier.

**Fix.** If the roster has too few of the members for a read quorum or for k + f shares, a round searches once before it ends. The second bound covers archives, whose k exceeds R.

**Cost.** A round on such a placement can end up to 2 s later.

**Test.** `open_version_stays_readable_after_its_servers_have_left_the_roster`.
