# One host without a credential delayed all new connections

**Found by** a model auditor of the journal, as a limit without a test.

**Symptom.** A host that kept 1,024 TCP connections open without a handshake made every other new connection wait up to 4 s, again and again.

**Cause.** The listener had one pool of handshakes for all sources, and stopped accepting when it was empty.

**Fix.** One IPv4 address or IPv6 /64 gets a quarter of the pool, and of the connection limit. Its further connections are closed. The pool has grown to 4,096, so that
a NAT gateway or a machine with many servers keeps the 1,024 that it had. Evicting the oldest handshake instead could starve such a source under load.

**Cost.** Stalled handshakes can hold four times the memory. Four cooperating addresses still fill the pool; only a firewall can tell those from clients.

**Test.** `stalled_handshakes_of_one_address_delay_no_other_address`.
`stalled_handshakes_of_four_addresses_delay_no_other_address` is an expected failure.
