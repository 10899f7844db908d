# Open rewrites took all uploads, and `ulimit -f` killed the mount

**Found by.** A model tester that stressed the mount's write path.

**Symptom.** 520 open rewrites took 10 GiB and all 512 uploads of the credential, so that other saves failed. Under `ulimit -f`, a spill raised SIGXFSZ.

**Cause.** Each rewrite of over 4 MiB started an upload with its own buffers, and renewed it forever. The signal had its default action.

**Fix.** A mount has eight uploads ahead of their commits, and one that gets no data for 60 s ends. At most 32 commits stream at once. Every service ignores SIGXFSZ, so the write fails.

**Options.** Waiting for a permit would let an idle rewrite block others. An early upload is only an optimization, so a rewrite without one is sent at its commit. The limit of 32 does not apply during a stop, in which each group would take a timeout in an outage.

**Cost.** The `close` of a ninth concurrent rewrite, or of one that paused for a minute, waits for its whole upload.

**Test.** `only_eight_rewrites_are_uploaded_ahead_and_idle_ones_give_way` and `file_size_limit_fails_the_save_and_keeps_the_mount`.
