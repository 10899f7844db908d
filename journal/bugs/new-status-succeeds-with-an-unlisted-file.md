# `status` exited with 0 while a file was only on stopped servers

**Found by.** A model developer.

**Symptom.** With 10 of 21 servers stopped, a file that only they held was unreadable. `status` answered yes, because the listed files were healthy.

**Cause.** `may_have_unlisted_files` made the answer no only if no live file was listed.

**Fix.** It does unless earlier scans account for enough of those servers. A manager remembers the stopped servers and their files from its last scan that
missed nothing. While those files stay listed, only servers that have stopped since can hide one. Such a scan also marks the stopped servers that no file
needs at their witnesses, where `status` finds the marks. A mark ends when its server sends a new position.

**What failed.** Always answering no also failed a repaired grid whose servers had died in pairs.

**Cost.** If five servers in three racks stop between two scans, the answer is no until they return or are marked lost. A scan cannot tell that grid from one
on which a file was just written to them and to two liars that do not list it: the running servers list the same files.

**Test.** `administration::status_answers_no_while_a_file_is_only_on_stopped_servers`, which was an expected failure, and `unlisted_files.rs`,
in the manager's scenarios. Its last two tests run those two grids; `status_answers_yes_after_five_servers_have_stopped_between_two_scans` is an expected failure.
