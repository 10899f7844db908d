# A catch-up was not repeated after enough space was freed

**Found by.** A model tester.

**Symptom.** Three shares stayed behind with 214 MiB free for 157 MiB, and one more failed server stopped writes.

**Cause.** A copy that ran out of space was repeated only with twice its staged bytes free, or after an hour.

**Fix.** It is also repeated with a sixteenth more free space than it began with. Each failure raises that bar, so the wasted
writes stay bounded.

**What failed.** Nothing was tried and dropped.

**Cost.** A share that does not fit may be copied in vain more often while space is being freed.

**Test.** `full_disks::catch_up_is_repeated_once_there_is_just_enough_space` in the scenarios of `truckee-testkit`.
