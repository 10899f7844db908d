# Open: a sparse copy through the page cache has zeros in place of data

`mount_rules_hold_for_large_asynchronous_and_cached_reads` failed once on real mounts, in a round with killed servers: "PageCache sparse copy of Asset has 478752 bytes of the generations [48, 0]".
The load average was over 100, and the servers had four forced event loops.

Seed 1 of `large_files` had the same symptom in the simulation, where a copy took a new save's extents and old cached pages. Commit db73eefd makes that seek fail with `ESTALE`.
The real failure came after that commit, so the fix is probably incomplete. It is not diagnosed.

## Two more wrong copies

Each occurred once, in a run of the whole suite on 0a29c98c with one event loop. Neither is diagnosed, and neither test was changed.

| Test | Failure |
|---|---|
| The same | "Asynchronous copy of Asset has 2097152 bytes of the generations [26, 0, 26, 0]": it ended early |
| `copy_keeps_its_version_when_a_second_writer_opens_the_file` | The copy was cut or mixed after a save that grew the file. Sixteen further runs did not repeat it |
