# `check` reported a busy share as unreachable

**Found by.** Restoring a test's disk delay from 700 ms to its original 2 s.

**Symptom.** `check --verify` failed directly after a 9 MiB write, although every share was sound.

**Cause.** A checkpoint overtook a read on a slow disk, and the server answered "overloaded". The check took that transient
refusal as final.

**Fix.** It repeats the request for as long as it waits for any slow share.

**What failed.** Nothing was tried and dropped.

**Cost.** A server that always claims overload delays a check by 30 s, as one that claims to be catching up already could.

**Test.** `uploads::check_directly_after_a_write_waits_for_shares_with_slow_disks`. It fails without the fix.
