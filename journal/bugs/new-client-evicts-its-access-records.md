# A client can push its own lines out of an access log

**Found by:** a review of the audit design. **Open;** no fix has been built.

**Cause:** A log has a fixed size, and deletes its oldest file, whoever has filled the newer ones.

No bounded log keeps every line of a client that makes enough requests. A budget for each credential would only change which lines it hides: it would fill its budget first, and read afterwards.

**Next to try:** Refuse or delay a credential's requests past a budget of lines, which is a quota.

**Expected failure:** `credential_cannot_evict_its_own_record` in `crates/access-log/src/files.rs`.
