# Three dead servers blocked `admin remove` permanently

**Found by.** The model tester `operator`.

**Symptom.** With dead servers in three racks, `remove` and the revocation of a manager were refused although every share was
rebuilt.

**Cause.** The commands assumed that down servers in over two racks can hide a file. They also missed a server that was up and
whose listing failed.

**Fix.** The servers that did not list their shares must span three racks and be enough for a read quorum: five, or
fewer if they [have reported a smaller one](new-remove-misses-files-with-a-low-f.md).

**What failed.** The first fix required that they hold a whole file of the current default encoding, or of a listed one. A model
tester then removed twelve stopped servers with files of an earlier default, and nine that had all the shares of a degraded file.

**Cost.** Five dead servers in three racks still need `--force`, because no server can prove what they do not hold.

**Test.** `dead_servers_in_three_racks_can_be_removed` in `admin.rs`, and
`stopped_servers_may_hold_a_file_of_an_earlier_default_encoding` in the manager's scenarios.
