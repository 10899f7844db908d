# Feature levels

Every release so far stopped the whole grid, because a server rejected any other wire version. [Negotiating a version for each connection](wire-negotiation.md)
had failed: new features were active beside old servers, and servers cannot translate signed records.

The roster now has a level, and no process uses anything above it. The remaining decisions were these.

## How a server learns a caller's level

| Option | Result |
|---|---|
| A new field in the hello | The hello must keep its bytes, or older releases cannot report the mismatch |
| A frame after the welcome | One more state for each connection |
| The hello's wire version is 7 plus the level (chosen) | No new bytes. The existing rejection serves outdated callers, also those of earlier releases |

## Whom `finalize` waits for

Servers report their level. Clients are harder: the first design listed connected ones, but an idle mount closes its connections, so a finalization
at night would have rejected most workstations without a warning. Each server therefore remembers each credential's last level since its start.
Each `admin` command issues a new credential, and is left out, or every command of the old release would block the upgrade for good.

The cost is false reports: a server forgets an old level only when that credential connects to it again. A liar can also invent names. Both need
`--force`. A report can also be missing, if a client has not connected since the servers' upgrade. That client then fails with an error and loses nothing.

## Result

`scripts/check-upgrade` ran once, on two development builds that differ only in `MAX_FEATURE_LEVEL`, so no message or format differed.
Twelve servers in twelve racks restarted one at a time, one went back and forward again, and the manager followed. A load generator of each build
offered 200 verified operations a second, and an old mount appended after each restart. None of 35,871 operations failed, and the slowest took 48 ms.
`finalize` refused while the downgraded server, the old manager or the old mount ran.
