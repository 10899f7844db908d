# A buffered commit reverted a later chmod, and SEEK_DATA missed mapped stores

**Found by.** The model testers `mount` and `studio`.

**Symptom.** A `close` set a mode again that another mount had since changed. `SEEK_DATA` reported a hole where a mapping had
data.

**Cause.** A committed change of attributes was copied into the queued batches, which applied it again. The seek committed the
queue, but not the kernel's dirty pages.

**Fix.** The change removes its fields from the batches instead. The seek writes the pages back first.

**What failed.** Nothing.

**Cost.** A seek for data or a hole drops the cached pages of a file with a writable mapping.

**Test.** `buffered_state.rs` in `crates/mount/tests/simulated`.
