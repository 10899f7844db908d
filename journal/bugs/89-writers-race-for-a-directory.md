# Many mounts created 12 files a second, wrote the root, and kept all memory

| Bug | Cause | Fix | Test |
|---|---|---|---|
| 89: 100 mounts waited up to 23 s to create a file in one directory | All raced for each version | [One commits for all](../busy-directories.md) | `committers.rs` in the directory crate |
| 90: a creation anywhere ended all cached lookups | The purge schedule was in the root | [A schedule file](../file-creation.md#the-schedule) | `schedules.rs` there |
| 91: 652 MiB in a mount after 50,000 creations | Linux never forgot the inodes | [Pruning](../file-creation.md#a-mounts-memory) | `kernel_forgets_unused_inodes_and_keeps_open_ones` |

The emptied log of bug 91 no longer keeps its space, since retained versions replaced trash copies: 168 MiB were freed within 4 s.
