# A client can push its own lines out of an access log

**Found by:** a review of the audit design. **Open,** but `audit` now shows the gap.

**Cause:** A log has a fixed size, and deletes its oldest file, whoever has filled the newer ones.

No bounded log keeps every line of a client that makes enough requests. A budget for each credential would only change which lines it hides: it would fill its budget first, and read afterwards.

Merging old lines by credential and file fails too, since a client can create files, and a `denied` request may name any identifier.

**What was built:** `audit` printed nothing for evicted lines, as if no access had happened. A file's name now ends with the size of its predecessor, and `audit` adds a `lost` row wherever
a collected directory lacks that file or its end. The numbers alone would miss a file that was collected while it still grew. The files of 0.3.0 have only numbers, and that release accepts the new names.

**Cost:** A sort of each minute's lines. A collector that renames the files gets no such rows, and one that deletes old files gets one for that period.

**Tests:** `collected_files_show_each_period_that_the_log_has_evicted`, and `audit_attributes_reads_and_writes_with_two_racks_down`.

**Next to try:** Refuse or delay a credential's requests past a budget of lines, which is a quota.

**Expected failure:** `credential_cannot_evict_its_own_record` in `crates/access-log/src/files.rs`.
