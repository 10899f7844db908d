# 393. A `put` of a new file from a slow producer lost its shares

**Found by** a model tester of the clients' histories.

**Symptom.** `long_job | truckee put - job.log` exited with 4 on a healthy grid if its first 4 MiB took over an hour. During that wait, an unforced `admin remove` of its servers also succeeded.

**Cause.** The client sent nothing between the allocation and the first 4 MiB. So servers discarded the shares as abandoned, and the manager saw no upload.

**Fix.** After a second of that wait, `stage_stream` keeps an empty staging open until it sees a version of the file. A failure of that staging only starts another, since the wait has always outlasted outages.
Reading the first 4 MiB before the allocation would have covered only `put`, and would report a missing permission or a full grid after the job.

**Cost.** One request a second to each of the file's servers, and one upload slot on each, while the source is idle.

**Tests.** `first_upload_with_an_idle_source_outlasts_an_outage_and_the_abandonment_timeout` and `first_upload_with_an_idle_source_is_listed`.
