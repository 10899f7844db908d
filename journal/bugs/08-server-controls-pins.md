# One server could end or exhaust other callers' pins

**Found by.** The model tester `stress`.

**Symptom.** A lying member repeated a reader's pin identifier in an `Unpin`, or took all 1,024 pins of each share. `get`
then failed.

**Cause.** A pin had no owner, and all members learn its identifier.

**Fix.** The stored identifier is derived from the caller's key, so each caller reaches only its own pins, and its prefix
lets a share count them. A server may hold 8, all servers 64, and a credential 896. The stored format is unchanged.

**What failed.** Nothing was tried and dropped.

**Cost.** Clients that share one credential can pin a file 896 times instead of 1,024.

**Test.** `server_permissions::server_cannot_end_a_readers_pin` and `servers_and_one_credential_leave_pins_for_other_readers`
in the scenarios of `truckee-testkit`.
