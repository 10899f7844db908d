# 384. A new file's upload never gained the servers that were down at its start

**Found by** a model tester of the clients' histories.

**Symptom.** A long `put` of a new file began while one rack of five was down. The rack returned, and 20 s later one other server stopped. The `put` exited with 4, and called the returned servers unreachable.

**Cause.** The creator repeats `Create` for one timeout, managers repair no file without a version, and the stager ignored a member that answered `NoSuchShare`.

**Fix.** While the file has no version and its first placement, and a read quorum still has the staging, a refill creates the missing share with `needs_sync`, as a repeated creation does.
A manager could do it instead, but would have to move a file whose writer holds a ballot from its creation, and a grid may have no manager.

**Cost.** The returned server receives the upload so far, as any dropped share does. No new message.

**Test.** `first_upload_creates_the_shares_that_its_creation_has_missed`.
