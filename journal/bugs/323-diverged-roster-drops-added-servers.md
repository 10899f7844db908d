# 323. A diverged roster dropped added servers

**Found by** a model tester of the operator's tools.

**Symptom.** A restored directory made two changes while no server answered. Its `admin push` exited with 0, and removed the 12 servers that had been added since the backup. Over half of the files were unreadable.

**Cause.** The [comparison](new-diverged-rosters.md) took a higher serial for a descendant unless it lacked a revocation, and could not tell an addition in one roster from a removal in the other.

**Fix.** `admin remove` revokes the server's key. A merge has every server that either roster lists and neither has revoked, so a removed server no longer returns either.

**Options.** A union with every older roster would bring back a server that release 0.3.0 has removed, whenever an old backup is restored. So it applies only to equal serials, or if no server has the newest roster yet.

**Cost.** One of the roster's 32,768 revoked keys for each removal. Two copies that have added one name cannot be merged, and the error says so.

**Test.** `added_and_removed_servers_outlast_another_directorys_higher_serial`.
