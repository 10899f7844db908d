# An upload that one member had refused stalled a drain

**Found by.** A model developer, from a review of [the guard for uploads](new-drain-fails-upload.md).

**Symptom.** One member refused an upload, and three others were draining. None of them moved while the upload ran, so overlapping uploads could stall the drain for good.

**Cause.** The plan moved all three shares, which would have left the upload six members. The manager then moved no sound share.

**Fix.** It tries each smaller number of moves.

**What failed.** Nothing.

**Cost.** Up to two more rounds of `ListUploads` for such a file. A drain still waits for the end of an upload that has exactly W members, since any move would take its quorum.

**Test.** `handover::drain_ends_despite_an_upload_that_members_have_never_begun` in the manager's scenarios fails without the fix.
