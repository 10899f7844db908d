# A commit of unknown outcome blocked its file on a mount for good

**Found by.** The model testers `mount` and `history`.

**Symptom.** After a mount had slept with a commit in flight while others made over 16,384 versions, every call on that file gave
`EIO` until the unmount.

**Cause.** The mount repeated the resolution forever, since the library reported it as transient. It also needed the history again
after a successful one.

**Fix.** The library's permanent `OutcomeUnknown` moves the batches to the recovery directory with `ESTALE`, and ends the doubt.
An applied write takes its version from the resolution's receipt.

**What failed.** Nothing.

**Cost.** The user must check whether the data is in the file. The log says so.

**Test.** `recovery::commit_whose_outcome_is_older_than_the_history_frees_its_file`.
