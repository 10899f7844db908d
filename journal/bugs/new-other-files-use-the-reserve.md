# Open: writes to other files use up a full server's reserve

**Found by.** A model tester.

**Symptom.** Files with at most three full members stay writable, and keep growing on those members. Once four servers of a
directory have no reserve left, `rm` is indeterminate and `trash purge` fails.

**Cause.** A server cannot tell which proposals lead to freeing space, so it takes each from its reserve. Catch-ups do the
same.

**Fix.** None yet. A proposal needs a flag for the reserve, and a server must refuse other proposals and catch-ups once half
of it is gone.

**What failed.** Nothing was tried yet.

**Cost.** None.

**Test.** The expected failure `full_disks::writes_to_other_files_leave_the_reserve_of_a_full_server` in the scenarios of
`truckee-testkit`.
