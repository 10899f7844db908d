# One unrelated change let a descriptor overwrite another machine's append

**Found by.** A model tester.

**Symptom.** A program took a file's size, another mount appended, and the program updated a header. Its write or truncation at the old size then succeeded, and the append was gone.
`fallocate` had the effect of the header update, and so had the first step of the `ftruncate` itself.

**Cause.** Only the first change after another client's was compared past the old end. The descriptor then adopted the new size, which its program had never seen.

**Fix.** The descriptor keeps that growth as unseen ranges, until a read, its own `fstat`, `SEEK_END` or a lock shows it. A write needs zeros in them, and a truncation must not cut them.
An `fstat` of a shorter version makes the rest unseen too.

**What failed.** Nothing that was built. Refusing every overlap was rejected, because the ranks of a parallel job write into the holes below each other's records.

**Cost.** Such a write reads its range first, in one round trip. An append of only zeros counts as a hole. An `fstat` from outside the mount's PID namespace names no process, and shows nothing.

**Test.** `unseen_growth.rs` in `crates/mount/tests/simulated`. Three of its four tests failed before the fix; the fourth checks that nothing else is refused.
