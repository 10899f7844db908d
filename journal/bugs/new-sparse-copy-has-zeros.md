# Copies were cut, padded or had zeros under CPU load

**Found by** three test failures on real mounts, once each, at a load average over 100. Each copy crossed another machine's save.

**Wrong guesses.** Page eviction, a timer that expires under load, and three recent commits were suspected. None is needed: each cause is an order of requests that load only makes likely.

| Symptom | Cause | Fix |
|---|---|---|
| A sparse copy had the extents of version 47 and the pages of 48 | After another thread's `fstat`, a page read failed *once* and ended the pass. Linux ignores the error of a readahead and asks again. Another descriptor's page read could consume the error too, even of a pass that uses `read` | A page read never ends a pass by failing |
| An asynchronous copy ended at 2 MiB | The `getattr` after a lookup was trusted to have the lookup's size. A save between the two lowered the inode's size under the pass | Every lookup and `getattr` goes through `protect_pass_size`, after its size is recorded |
| The same | Another descriptor's probe, meant to raise the size, lowered it to a newer version's | The probe reports the largest size that a pass needs |
| The same | An older reply to another thread displaced the reply to the copier's `fstat`. No probe followed, because the descriptor had been opened at the latest version | A read probes unless the size is known to be current |
| A `sendfile` copy was padded after a save that grew the file | The copier's own `open` looks like a `stat` that revalidates its descriptor, so the old inode's size was raised. Only a short read lowered it again, and Linux ignores one that another readahead has overtaken | Raising a size resets its verification, so the next page read probes |

**Method.** Reading `fs/fuse` beside the mount gave all five. `O_PATH` splits a lookup from its `getattr`, and `AT_STATX_DONT_SYNC` shows the kernel's size, so four have deterministic tests in `page_copies.rs` and `asynchronous_calls.rs` of `crates/cli/tests/mount`.

The simulation had missed them, because its kernel applied each reply at once, never repeated a page read, and had no threads. `copies_by_preempted_threads_have_one_fresh_version` adds all three.
It had wrong copies in 4 of its first 24 seeds before the fixes, and in none afterwards.

**Cost.** A descriptor's first partial read starts a probe if its inode has recently had a smaller size.
