# `status` exited with 0 while a file was only on stopped servers

**Found by.** A model developer.

**Symptom.** With 10 of 21 servers stopped, a file that only they held was unreadable. `status` answered yes, because the listed files were healthy.

**Cause.** `may_have_unlisted_files` made the answer no only if no live file was listed.

**Fix.** It always does.

**What failed.** Nothing. A scan cannot tell this grid from one on which that file was never created.

**Cost.** A fully repaired grid with five dead servers in three racks answers no until they are marked lost.

**Test.** `administration::status_answers_no_while_a_file_is_only_on_stopped_servers` in the manager's scenarios, which was an expected failure.
