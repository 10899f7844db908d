# 316. A paused creator's write to a removed file starts no retention period (open)

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bugs 117 and 280. No fix has been tried yet.

**Symptom.** A mount creates a log, and is paused with stopped clocks while the log is removed and its period passes. It appends once, and a purge deletes the file half a second later.

**Cause.** A creator has no reading of the servers' clocks, so both checks for a stop are skipped, and its fallback extrapolates offsets from before the pause.

**Next to try.** Give those checks the same fallback, and drop the offsets once a read shows a stop.

**Expected failure.** `write_by_a_removed_files_creator_after_a_stop_of_the_clocks_gets_a_whole_period`.
