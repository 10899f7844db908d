# Hosts with several disks

A rented server has 4 to 36 disks, and a Truckee server has one data directory. Administrators could already list several servers with one
address, but below ten racks a file then often had two shares on one machine: with two hosts of two disks in each of six racks, 87% of files (computed).

| Option | A dead disk loses | Cost |
|---|---|---|
| RAID 0 or LVM | The whole host's shares | 4 to 36 times the repair for each dead disk |
| RAID 5 or 6 | Nothing | Parity on top of 3.75 bytes for each byte, and a read before each small write |
| One server with several stores | Its own shares | The log, rollback detection, admission and full-disk rules all assume one disk. One event loop would serve all disks |
| One server for each disk (chosen) | Its own shares | A larger roster and more connections. The limit of 8,192 servers allows 13 disks on each of 600 hosts |

## Where the rule is

The roster has each server's host, and a server without one is its own host. `select_servers` never picks a host twice, so creations and witnesses
follow. `RackLayout` counts hosts, so nine hosts of three disks get 3-of-9. The manager's target may share a host only with the share that it
replaces. That exception matters: on exactly N hosts, only a sibling disk can take a dead disk's shares.

A placement does not record hosts, and servers do not enforce the rule. A host is inside one rack, so the rack quorums already cover its loss.
Enforcing it would change the signed placement, and would make `admin set --host` invalidate existing files instead of starting their moves.

## The inventory

The column is `data_disks`. `disks` or `host` would be shorter, but spreadsheets often have those already, and earlier releases ignored them.
A host is not inferred from equal addresses, because a local grid and servers behind one NAT address have those too.

Each server sizes its caches by the machine's available memory, so several of them need no division. The systemd template has not run under a real systemd.
