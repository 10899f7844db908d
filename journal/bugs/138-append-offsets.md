# Three faults of appends

**Found by.** Two model testers: of the page cache, and of a studio's programs.

**Symptom.** `pwritev2(RWF_NOAPPEND)` through an `O_APPEND` descriptor was appended. After an append, `tell` lacked other machines' appends. Another append can land inside a `writev` of over 256 tiny buffers.

**Cause.** Linux sends the descriptor's flags, takes the offset from its cached size, and marks no request as the last of its call.

**Fix.** Only the first is fixed. `KernelSize` tracks the sizes that the kernel may have had since the last write, and any other offset fails with `EOPNOTSUPP`, as the flag does before Linux 6.9. An offset within those bounds is still appended. The bounds start at 0 while a descriptor that has used `O_TRUNC` may be open.

**Options.** Writing at such an offset would overwrite records if the bounds were ever wrong.
The reply to a write has only a count, so `tell` cannot be fixed without a probe before the call, for which Linux sends no request.
For the `writev`, the tester leased every append of 256 bytes or more, with a busy timeout of 16 s: mixed records fell from 107 of 160 to 0, and appends of 300 bytes from about 320 to 140 a second. That is not built yet. It needs appends to wait past `--busy-timeout` for a stopped mount's lease.

**Test.** `positional_write_is_not_appended`. `unlocked_append_reports_its_offset` and `append_of_hundreds_of_tiny_buffers_is_not_interleaved` are expected failures.
