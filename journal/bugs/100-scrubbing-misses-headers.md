# Scrubbing never read a loaded share's header, or the server's state files

**Found by** a model tester of the store.

**Symptom.** One header rotted on each of eight servers, with scrubbing passes and `check --verify` in between and no warning. A clean restart then lost the file.

**Cause.** The scrubber took each share from memory. A server with under 1,024 shares unloads none, so only a start read a header. The same held for history blocks, the snapshot catalog, the boot history and the witnesses' files.

**Fix.** Each pass reads all of those, and rewrites a corrupt one from memory. A corrupt history block is refilled from the peers. `check --verify` and audits read the header too.

Rewriting the state files in each pass without reading them would also work, but would hide a failing disk. They are read through the page cache, so rot under a cached page shows only after its eviction.
`store-id` is not scrubbed: a wrong one stops the start with an error, and loses nothing. Nor is `clean-stop`, whose loss only makes shares wait.

**Cost.** One small read for each share and history block in a pass, and one for each range that `check --verify` reads.

**Tests.** `scrubbing_replaces_the_corrupt_header_of_a_loaded_share`, `scrubbing_rewrites_corrupt_state_files`.
