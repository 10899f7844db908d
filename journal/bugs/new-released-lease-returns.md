# Open: a released lease returns with restarted servers

**Found by.** A model tester.

**Symptom.** Three servers were down at an unlock. After their restart the lease was listed, `mv` exited with 3, and so did a write with one other server down.

**Cause.** Leases are now stored on disk, and a restart gives each a new term of 12 s. Those servers had missed the release. The durable records introduced it.

**Fix.** None has been tried.

**Test.** None yet.
