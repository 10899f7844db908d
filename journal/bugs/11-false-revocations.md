# A reported revocation had no effect

**Found by.** The model testers `operator` and `admitted`.

**Symptom.** A restart undid a revocation that `admin push` had confirmed. The command also reported a server's key as revoked,
and a name whose newest key a restored list lacked.

**Cause.** A failed save of the roster was never repeated, and a damaged or missing file failed every save. `push` counted any
reply. `revoke` accepted any key, and printed its message whatever had changed.

**Fix.** A process repeats the save every second and replaces an invalid file. A server reports the serial that it has saved, and
`push` waits for it. `revoke` says "revoked" only once most servers have saved the roster. It refuses a server's key. For a name
that was already revoked it says so, and explains what a restored list may lack.

**What failed.** A key that was issued after the backup cannot be found: issuing tells no server, and the roster has no names. The
administrator has to revoke it by key.

**Cost.** One more field in the health report. A roster change waits for the servers' saves, up to the timeout.

**Test.** `roster_counts_as_pushed_only_once_it_is_saved` and `revocation_is_reported_only_when_it_has_an_effect` in `admin.rs`.
