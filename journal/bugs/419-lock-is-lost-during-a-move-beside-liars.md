# 419. A lock is lost while its file moves beside two liars (open)

**Found by** the last independent promise check, with a model tester's script for migrations.

**Symptom.** Half or all of twelve servers are drained to new ones, while two servers lie. One Python client holds a shared or exclusive lock, and another tries to write the file every 0.5 s.
`is_held` then returns false, although no server has stopped. It showed in 2 of 4 runs of deeb352 and in 3 of 3 of 7abe8dc, at a load average of 50 to 180 on 32 cores. 60109dc was not run.

In none of the seven cases was the rival's latest write applied, and the holder was told. So it is a failure, and no wrong answer has been seen.

**Cause.** Unknown. The overload has not been ruled out. A guess is that the liars' refusals and those of joining shares together look like a lost lease.

**Fix.** None was tried.

**Test.** It has no expected failure, because its schedule is unknown.
