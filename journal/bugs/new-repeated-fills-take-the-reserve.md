# A second fill by another program took the whole reserve

**Found by.** A model developer, who ran the full-disk tests with the default `removal_reserve_bytes`. They had set it to 0.

**Symptom.** Another program filled eight disks, and again a minute later. The next `rm` was indeterminate, and named silent servers as its cause.

**Cause.** The first checkpoint released the file `reserve`, which grew again only with 48 MiB free. After the second fill a store had no space even
for the empty version that resolves a write.

**Fix.** A checkpoint that has released the file allocates it again at once, and leaves 1 MiB free.

**What failed.** That was an attempt to survive any number of fills. It survives eight, where the old code survived one.

**Cost.** On a full disk, each checkpoint that needs over 1 MiB fails once before it succeeds.

**Still open.** Each fill takes that 1 MiB, so the ninth `rm` fails with "no space". Without it the server could not save `boot-history` and
`peer-positions`, which detect rollbacks. A program that writes during the checkpoint can also take more, and so can another server on the same file system. No system call passes
allocated blocks from one file to another on every supported file system.

**Test.** `full_grid::removal_reports_disks_that_another_program_has_filled` in `truckee-directory` fails without the fix.
`files_can_be_removed_while_another_program_keeps_filling_the_disks` is the expected failure.
