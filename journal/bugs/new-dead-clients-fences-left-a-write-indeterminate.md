# A dead client's fences left a write indeterminate

**Found by** the simulation, in seeds 92089464, 92115907 and 92158502.

**Symptom.** A write ended as indeterminate with only two faulty servers.

**Cause.** A client died after its shared lease had reached three servers. Their fences refused a proposal that five others held. Without the two faulty servers,
the writer could neither finish nor exclude it. It waited for a lease to expire only if at most f servers refused.

**Fix.** A writer with an undecided write also extends its deadline once if over f fences have refused its exempt ballot, and W servers are reachable.

**Cost.** If the lease's holder is alive, such a write takes up to 12 s longer to end as indeterminate.

**Test.** `write_outlasts_the_fences_of_a_dead_client_while_two_servers_are_down`, and the seeds.
