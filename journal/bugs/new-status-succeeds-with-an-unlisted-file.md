# Open: `status` exits with 0 while a file is only on stopped servers

**Found by.** A model developer.

**Symptom.** With 10 of 21 servers stopped, a file that only they hold is unreadable. `status` answers yes and exits with 0 if
the listed files are healthy. Its answer says that those servers may hold other files, but the exit code does not.

**Cause.** `may_have_unlisted_files`, which five unlisted servers in three racks set, makes the answer no only if no live file is
listed. Otherwise half of the servers must be unlisted.

**Fix.** None yet. Answering no whenever the flag is set would also fail a fully repaired grid with five dead servers in three
racks, until they are marked lost.

**What failed.** Nothing was tried yet.

**Cost.** None.

**Test.** The expected failure `administration::status_answers_no_while_a_file_is_only_on_stopped_servers` in the scenarios of
`truckee-manager`.
