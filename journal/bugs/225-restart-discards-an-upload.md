# A restarted server discarded an upload after 60 s

**Found by** a model tester of the core.

**Symptom.** The servers restarted, and the client's link returned 70 s later. `put --timeout 5m` failed, and a pipe's data was gone.

**Cause.** Every staging that was not used since the start had one minute, so that an interrupted catch-up would free its space soon.

**Fix.** Only a staging of the applied tree has that minute. Others have the usual ten.

**Cost.** An interrupted copy of a retained version or of a proposal keeps its space for ten minutes too.

**Test.** `upload_keeps_its_whole_timeout_after_a_restart`.
