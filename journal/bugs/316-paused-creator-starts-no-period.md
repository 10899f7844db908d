# 316. A paused creator's write to a removed file started no retention period

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bugs 117 and 280.

**Symptom.** A mount created a log, and was paused with stopped clocks while the log was removed and its period passed. It appended once, and a purge deleted the file half a second later.

**Cause.** A creator has no reading of the servers' clocks, so both checks for a stop were skipped. Its correction of the change time fell back on the client's offsets, which dated from before the pause.

**Fix.** The correction and both checks now take the lag from one place, with that fallback. Offsets from before a detected stop do not count, and a writer that has no others reads the clocks before it proposes.

**Rejected.** A reading for each created file would add ten requests to each creation.

**Cost.** After a detected stop, one round trip in the writes of created files, until the client has new offsets.

**Test.** `write_by_a_removed_files_creator_after_a_stop_of_the_clocks_gets_a_whole_period`.
