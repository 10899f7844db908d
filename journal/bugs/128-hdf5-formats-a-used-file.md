# HDF5 in append mode erased other machines' datasets

**Found by.** A model tester that ran a studio's programs on mounts.

**Symptom.** Three machines opened one new file with `h5py.File(path, "a")`. All succeeded, and datasets were missing in 24 of 25 rounds. GDBM lost keys likewise.

**Cause.** HDF5 calls `fstat`, then `flock(LOCK_NB)`, and formats a file of 0 bytes. The holder's writes are invisible until its unlock, and the lock waits 0.1 s for a holder that may be closing. So it succeeded where a local disk gives `EAGAIN`.

**Fix.** A descriptor's first lock fails once with `EAGAIN` if it must not block, covers the whole file, and follows an `fstat` whose size another client has since changed.

**Options.** Keeping the unseen growth across the lock would refuse the write instead. But any read that reaches the end clears it, and HDF5 reads before it writes small datasets.
Failing only a lock that has waited misses a holder that closes between the two calls. Without the three conditions SQLite would get false `SQLITE_BUSY` errors: it calls `fstat` and then takes byte-range locks that must not block.
The first fix applied only within 1 s of the `fstat`. That was a guess: an `fstat` on a local disk would have shown the holder's header, so there a stall erases nothing.

**Cost.** Such a lock can fail once although the other holder has long left. Python's `open` calls `fstat`.

**Test.** `first_locks.rs`.
