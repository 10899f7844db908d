# A read waits for an ended client's lease

**Found by** the simulation, seed 112049229, which has two liars.

**Symptom.** Under faults that the plan counts as tolerable, a read failed as unavailable although ten servers answered.

**Cause.** A client released a shared lease on W servers and ended. Two honest servers kept its fence for 12 s, and refused the next write and its recovery, as did both liars.
The read could neither exclude that write nor have it recovered. With a timeout of 20 s it returns once the lease expires.

**Fix.** None in the product. The old version may be stale, since a liar may have been the seventh confirmer, and the fences cannot yield, since the lease may be valid.
The harness now accepts that one error, if an honest server refused the file's recovery during the read because of an ended client's lease.

**Test.** `read_of_an_unfinished_write_may_wait_for_an_ended_clients_lease`. The seed's schedule has changed since, so it no longer needs that exemption.
