# A stop in an outage discarded buffered saves

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** A buffered save of 200 MiB on a disk of 300 MiB was lost at SIGTERM. With 16 dirty mappings, a stop took longer than systemd's 90 s.

**Cause.** The recovery directory got a copy of the spill file. Mappings were written back one at a time, and each waited 7 s for a lease.

**Fix.** The spill file is verified and linked as `data`. Mappings are written back concurrently, and during a stop their pages are buffered without a lease. Their commit is still conditional.

**Options.** Concurrency alone would take 7 s for each 64 files. A file system without `O_TMPFILE`, such as NFS, still needs space for a copy, and so does the earlier of two spilled saves of one file.

**Cost.** During a stop, pages of a file that another client has leased or changed go to the recovery directory without a wait.

**Test.** `stop_keeps_the_spill_file_without_a_copy` and `stop_in_an_outage_takes_no_timeout_for_each_mapping`.
