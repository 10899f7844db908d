# Descending overwrites and waiting writes aborted the mount

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** A 1 MiB file whose rows were filled in backwards took 2.7 GiB. In an outage of 6 s, 1,800 waiting appends started 16,000 threads. Both aborted the mount with its buffered data.

**Cause.** Each write was joined to the extent before it by a copy of up to 1 MiB, while the remainder on its right kept the previous copy alive. Nothing counted either. Separately, each waiting call added five markers to its inode's queue, with two threads each and no limit.

**Fix.** A write is joined only to a buffer that nothing else shares, so a join never copies a live buffer. A mount has at most 128 markers, 256 probes that take a lock and 256 that refresh a size.

**Options.** Charging the copies would bound the memory but keep the quadratic work. One semaphore for all probes would let markers, which wait as long as their call, starve the probes that the call needs.

**Cost.** Past 128 markers, a call that is queued behind another starts its busy timeout only when it gets the inode's lock. Past the other limits a probe waits. The index of a rewrite's ranges is still outside the 256 MiB, and limited only for each file.

**Test.** `descending_overwrites_keep_no_uncounted_memory` and `markers_of_all_inodes_share_one_limit`.
