# Samba sends no response to a flush that fails

**Found by:** a model tester. It is open, and the defect is in Samba.

**Symptom:** With `packaging/smb.conf` and Samba 4.17.12, five of ten servers were stopped for 20 s during an SMB flush. It had no response 50 s after
their return. The mount had committed the data by then.

**Cause:** `streams_xattr_fsync_done` fails its request with `errno` instead of the error that the worker thread has stored. If `errno` is 0,
`tevent_req_error` does not complete the request.

**What failed:** Each configuration had one run of that outage.

| Configuration | Result |
|---|---|
| `aio max threads = 0`, so that `fsync` sets the main thread's `errno` | No response |
| `streams_xattr` alone | No response |
| `catia fruit streams_depot` | No response |
| `aio_fork` before the other modules | The flush succeeded, but that of a stream failed with `STATUS_INVALID_PARAMETER` without any outage |
| No `vfs objects` | The flush fails with an I/O error, as it should. A stream cannot be opened |

Samba 4.22.6 from `bookworm-backports` has the same line in `streams_xattr` and in `fruit`, and sends no response either.

`strict sync = no` was not tried, because it acknowledges data that is not durable.

**Fix:** None. [The manual](../../docs/samba.md#outages) states it.

**Tests:** `failed_flush_is_reported` in `mount/samba.rs` is an expected failure. It needs no outage: a broken lease fails the `fsync` too. The same steps pass without the stream modules.
