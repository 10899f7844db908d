# Mount tests that survive a stall

One test of a large read failed once on a saturated disk. A pause of 1.2 s before its third read reproduced the failure. The mount was right:
after a gap of a second it answers `EINTR`, and `read_exact_at` repeated the call in silence and got the newer version.

Reading all process tests for the same kind found these dependencies:

| Duration | Tests | Change |
|---|---|---|
| A step within the 7 s timeout | All | Mounts get 300 s |
| A lease release within 5 s of `close` | Nearly all with two mounts | The wait became `--busy-timeout`, and is 300 s |
| A release within the 0.1 s of a non-blocking lock | Three | They wait until the lease is gone |
| Setup within a timeout of 3 s, before an outage | Six | The setup is repeated on `EIO` |
| The 1 s gap of a read, and the 5 s of a split write | Three | They measure the duration, and accept the second outcome only past the limit. Simulated tests force each outcome |
| A path walk within 2 s | One | A fault of the product, see [base versions](base-versions.md) |

Repeating every call on `EBUSY` would have needed no option, but hides a false refusal. With a long timeout, each still fails its test.

To check the result, a script ran each test while it stopped all servers, one mount or the test itself for 1.5 to 8 s, up to six times.

One dependency remains, because it is the contract. A holder that is stopped for the lease term of 12 s loses its lock, and a test that expects a refusal then fails.
