# 191. A download or a copy through Samba mixes two versions

**Found by** a model tester of the connectors.

**Symptom.** A download that spanned a save had 32 MiB of old and 64 MiB of new bytes, in 9 of 9 runs. A server-side copy stored a mix too.

**Cause.** The threads of `smbd` read out of order, which ends the mount's sequential pass. For a copy, `smbd` calls `fstat` before each `copy_file_range`, and that moves the page cache to the latest version.

**Fix.** The packaged configuration has `aio read size = 0`. The mount now receives each `copy_file_range`, fails it with `ESTALE` if it continues a copy whose pages have moved past a rewrite, and otherwise lets Linux copy.

**Options.** No option stops `smbd` from calling `copy_file_range`, and Linux hides the errors on which it would read instead. Copying in the mount would need a pin that survives `fstat`, and the kernel would still cut the range to the new size. A pass that tolerates reordering would be a new guess about its caller.

**Cost.** One connection reads one request at a time. A copy that spans a save fails, and must be repeated. Each `copy_file_range` takes one more request to the mount.

**Tests.** `mount/samba.rs`: `download_across_a_save_has_one_version` and `copy_that_asks_for_the_size_before_each_range_does_not_mix_versions`.
