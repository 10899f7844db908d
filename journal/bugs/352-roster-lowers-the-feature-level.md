# 352. A diverged roster lowered the feature level

**Found by** a model tester of the operator's tools.

**Symptom.** A backup from before `admin upgrade finalize` made two changes while no server answered. Its roster then reached the servers, the grid returned to level 0, and one `put` left 4 of 21 versions.
A client with that roster's file [undid revocations](new-diverged-rosters.md) in the same way.

**Cause.** `RosterCell::offer_roster` compared only serials. Only `admin` compared contents, and every connection delivers a roster.

**Fix.** The cell refuses a higher serial that lowers the level, lacks a revoked key or revives a lost server. From level 1, at which every removal revokes the server's key, it also refuses one that drops a server without that.
The connection fails with a reason that names the remedy. `admin` merges by the same rule, so both sides accept its merge.

| Option | Verdict |
|---|---|
| A parent's hash in the roster | Not built. It changes the encoding, and a process that skips a serial could not check it |
| Ignore the roster, and serve the caller | Not built. A client applies the retention rules of its own level, so it would still evict the versions |
| Check only on servers | Not built. One server with the diverged roster would pass it to every client, which the others then reject |

**Cost.** One pass over the roster for each new serial. Processes on the two sides of a divergence cannot connect until an `admin` command has merged their rosters, or the client's file is replaced.

**What remains.** A connection compares no contents at equal serials. So a client that has the other copy's file with the servers' own serial keeps that copy's level until the next roster.
A server that has never had the permanent change adopts the diverged roster. At level 0, a diverged roster can still drop an added server, as a removal by release 0.3.0 does.

**Tests.** `connection_fails_if_the_newer_roster_undoes_a_permanent_change`, and `revocation_outlasts_a_client_with_another_directorys_higher_serial`, which was an expected failure.
The expected failure for equal serials is `client_with_an_equal_serial_is_refused_or_gets_the_feature_level`. No fix was built. The next thing to try is a frame with the roster's hash before the welcome, from level 1 on.
Simulated tests had lowered the level of a running grid. They now start at level 0.
