# A hung local disk blocked the whole mount

**Found by.** A model tester of the clients.

**Symptom.** While the recovery directory's disk hung, one `read` of a spilled rewrite and a few `stat` calls blocked every call.

**Cause.** The read loaded the spill file under the session's mutex, on a request thread. Each probing thread also closed a copy of the spill file's descriptor, which flushes on FUSE and NFS.

**Fix.** The mutex covers only the selection of chunks, and a blocking thread loads them. If a spill has rewritten one of their blocks in between, the read starts again. A spill file is closed on a blocking thread too. Its descriptor is at least 64, since `close_range` copies only the lower ones.

**Options.** Making a spill wait for the readers would let one hung read block the writer. Starting probes from a thread that has already detached is more general than the high descriptor, but needs a second channel for results and failures.

**Cost.** One more hand-over between threads for each read of spilled data.

**Test.** `selection_of_spilled_data_does_not_read_the_disk` and `read_detects_a_later_write_to_its_block_only`.
