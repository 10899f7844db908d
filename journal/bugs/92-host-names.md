# Host names in the roster stopped connections

**Found by.** A model tester.

**Symptom.** No connection opened while the first of two name servers was silent. A name's dead first address was never skipped. A server
whose name had only an IPv6 address listened on IPv4.

**Cause.** The lookup, all addresses and the handshake shared one timeout of 4 s, and glibc fails over after 5 s. Addresses were tried
one after another. The listener chose IPv6 only for a bracketed literal.

**Fix.** The lookup precedes that timeout, and one runs at a time for each name. A slow or failed one yields the previous answer, which is
safe because the handshake proves the key. Connection attempts overlap, as in RFC 8305. A server with a host name binds `[::]` without `IPV6_V6ONLY`.

**Rejected.** A resolver library such as hickory fails over sooner, but bypasses `nsswitch.conf`, and so names from LDAP or mDNS.

**Cost.** A new process still waits for the resolver's failover once: 5 s of its 7 s timeout. Two silent name servers exceed that.

**Test.** The unit tests of `transport/src/tls/addresses.rs`, `lookup_does_not_count_toward_the_connect_timeout`, and the listen addresses
in `config/tests/files.rs`.
