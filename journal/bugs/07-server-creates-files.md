# A server's key sufficed to create files

**Found by.** The model tester `stress`.

**Symptom.** One lying server generated file keys, filled its peers with files, and made `status` report an unreadable file.

**Cause.** Requests that need the file key checked only the proof of that key, which anyone can make for a new file. The
proof also skipped the signature check of roots.

**Fix.** The handler discards the writer proof of a caller whose role is `Server`, before any check uses it.
docs/transport.md now lists who may send each request, and what bounds it.

**What failed.** Nothing was tried and dropped.

**Cost.** None.

**Test.** `server_permissions::each_request_needs_its_role_and_key` in the scenarios of `truckee-testkit`.
