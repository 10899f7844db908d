# Negotiating the wire version

Release 0.1.0 rejects a hello whose version is not exactly 1, and any frame with trailing bytes. New messages needed a
version 2, and a grid is upgraded one server at a time.

| Option | Why not |
|---|---|
| Put a range in the hello | An old server cannot parse it |
| Always offer 1; a new server announces more afterwards | An old client treats the unknown frame as a malformed reply |
| Offer versions through ALPN | It costs no round trip, but the simulated network has no TLS, so simulations would not run it |
| Offer the newest version, and reconnect with the one that the rejection names | Chosen |

The price is a second handshake, about 0.75 ms of CPU, for each connection to an older server. Remembering the version
would save that, but would also keep a client on version 1 after the server's upgrade.

The transport maps messages in one place, so handlers never see a version. The matches there have no wildcard: a variant
without a decision does not compile. The 54 frozen vectors were printed by the source of 0.1.0, not by the new code.

A grid of ten 0.1.0 servers was upgraded one server at a time. At each of the 11 stages an old and a new client each wrote
and read the other's write.

## Removed

The negotiation worked, and the mixed grid was still wrong. A 0.1.0 server cannot hold a fast proposal or a certified root, so a file
with such members had fewer usable shares than its placement said, and could lose its tolerance of two racks. Every new message also
needed an older equivalent, or a reason why a refusal was safe in its place.

A release now speaks one version. That removed the message mapping, the read that waited on the server for a root or an exclusion,
the manager's check of its targets, and the rule that counted an old peer as synced. The last was also a free lie for any server.
The cost is an outage for each upgrade that changes a message.

Eight tests had used an old server to get classic proposals on ten racks. Those states still arise, from a migrated store or from a
file that moved to more racks, so the tests stay and ask the writer for a classic proposal directly. So does every eighth simulated client.
