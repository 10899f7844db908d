# A killed `put` kept servers in the state `waiting`

**Found by.** A model tester.

**Symptom.** A `put` was killed before its first version, six of its servers were replaced, and the rest restarted. `status` showed those four as `waiting`.
The unused spare file of a `mkdir -p` or a mount had the same effect.

**Cause.** A share of a failed creation does not count as waiting. That rule counted the members without a share, but not those that the roster has revoked.

**Fix.** It counts both. The shares are still discarded after an hour.

**What failed.** Nothing.

**Cost.** None.

**Test.** `creation::shares_of_a_creation_on_removed_servers_do_not_count_as_waiting` in the testkit's scenarios fails without the fix.
