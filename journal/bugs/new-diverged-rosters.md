# A second copy of the grid's directory undid a revocation

**Found by:** a review of the backup design. Reproduced on real processes.

**Symptom:** One copy revoked a credential. A restored backup changed a weight while no server answered, and so signed the same serial. After its next change, the revoked credential could read again.

**Cause:** Connections compare only serials, so neither side saw the other's roster.

| Option | Verdict |
|---|---|
| Sign only while a majority answers | Not built. It forbids `mark-lost` after a large loss, and two concurrent commands still collide |
| A parent's hash in the roster | Not built. The roster keeps its encoding across releases |
| Fetch each server's roster, and merge | Built |

**Fix:** Before its first probe and after each push, `admin` connects to each server with a roster of serial 0, and so gets that server's own.
If two have one serial, or the newest lacks a revocation, a lost server or the feature level of another, it publishes a roster with all of those, and exits with 1.

**Cost:** Two more connections to each server for each change, and up to 1 s for a silent server.

**Test:** `revocation_outlasts_another_directory_that_has_signed_the_same_serial`.

A client with the other copy's roster file could still deliver it, until [processes checked each successor](352-roster-lowers-the-feature-level.md).
