# Delayed requests were outside every memory limit

**Found by.** The model tester `stress`.

**Symptom.** Reads of 4 MiB that awaited a future version grew a server by all the traffic of half a second.

**Cause.** The transport's reservation ends at the dispatch. Reads that wait for a root, recovery votes, and requests that
wait for the corroboration of a root kept their whole request afterwards.

**Fix.** All three take their size from one budget, with a smaller part for each caller, and get `Overloaded` past it.

**What failed.** Dropping only the sibling hashes would leave the number of requests unbounded, and the other two kinds.

**Cost.** One lock for each delayed request. A credential can have about 7,000 waiting reads on a server.

**Test.** `server_permissions::delayed_requests_of_one_server_are_bounded` in the scenarios of `truckee-testkit`.
