# `admin remove` missed a file with `-f 0` or `-f 1` on stopped servers

**Found by.** A model developer.

**Symptom.** If all remaining shares of such a file were on three or four stopped servers, `remove` and `mark-lost` revoked those
servers without `--force`, and the file was lost. It was a regression from the fix of [bug 15](15-remove-with-three-dead-servers.md).

**Cause.** The smallest quorum was taken from the default encoding and the listed files. A file that only stopped servers hold is not listed.

**Fix.** A server takes a share with a read quorum below five only after five servers, or half of the grid, have saved its report of that quorum.
If all of those stop, their number alone blocks the commands. Sweeps report the shares of earlier releases, and the report is repeated each minute
for wiped and new witnesses. A scan with three or four unlisted servers asks all others for their reports.

**What failed.** One value for the whole grid would restore bug 15 on every server after one such file. Reporting after the creation leaves a
window in which the holders can stop.

**Cost.** A server's first such share after each start waits for a round trip to its witnesses, and is refused while too few answer. A report is never
raised, so three dead servers that once held such files need `--force`. So do three that stopped before the upgrade.

**Test.** `unlisted_file_with_f_0_blocks_the_removal_of_its_servers` and its sibling in `administration.rs`, which were expected failures, and
`unlisted_files.rs`, in the manager's scenarios.
