# Three dead servers blocked `admin remove` permanently

**Found by.** The model tester `operator`.

**Symptom.** With dead servers in three racks, `remove` and the revocation of a manager were refused although every share was
rebuilt.

**Cause.** The commands assumed that down servers in over two racks can hide a file. They also missed a server that was up and
whose listing failed.

**Fix.** They use the rule of `status`: the servers that did not list their shares must be able to hold a whole file.

**What failed.** Nothing.

**Cost.** None.

**Test.** `dead_servers_in_three_racks_can_be_removed` in `admin.rs`.
