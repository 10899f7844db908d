# `status` missed an MTU black hole

**Symptom.** Four servers received no packet over 1,500 bytes on a network with an MTU of 9,000. `status` said "Yes", and the next 4 KiB write was indeterminate.

**Cause.** A probe and its reply fitted in small packets.

**Fix.** `GetPaddedStatus` and its reply each carry 9,216 zeros. `status` and `admin` always use it. A manager does every 20 s, for a server that is down, and before
it blames a server for a missing reply. One share of a 4 KiB edit is under 2 KiB, but larger edits and reads fill whole jumbo frames, so a hole at 8,950 bytes counts too.

**What failed.** Padding every probe made a manager receive 2.4 MB in `repair_moves_at_most_k_plus_one_bytes_for_each_byte_rebuilt`, whose limit is 1 MB.

**Cost.** Computed for 600 servers: 270 KiB/s in each direction for each manager, against 1.1 MiB/s if every probe were padded.

**Limits.** A probe tests only the path from its own machine, and no MTU above 9,216. A client's probes before a creation stay small, because they are on its critical path.

**Test.** `server_behind_an_mtu_black_hole_is_down` in `truckee-manager`, for each direction.
