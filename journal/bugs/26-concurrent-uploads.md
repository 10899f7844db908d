# Concurrent uploads of one process failed

**Found by** the model testers `stress` and `connectors`.

**Symptom.** Of eight PUTs of 32 MiB through one gateway, five failed midway on a healthy grid. Many NBD streams got `EIO`.

**Cause.** Each upload kept 4 MiB in flight for each share, all of them in one connection's queue of 16 MiB. A full queue dropped the share
from the upload, and all ten filled at once.

**Fix.** The steps of all uploads wait, in order, for the process's upload window, which fits that queue. A step that still meets a full queue
is sent again. The NBD export admits 128 MiB and 8 uploads in order, so further writes wait.

**What failed.** Nothing.

**Cost.** A process has at most 12 MiB for each share in flight, over all its uploads.

**Test.** `slow_links::uploads_of_any_size_and_count_wait_for_a_slow_link`, and NBD's
`queues::writes_past_the_limit_of_the_write_queue_wait_without_an_error`. On the real system all eight PUTs now succeed.
