# A digest could vouch for a vote that was not durable, and a control record could exceed its limit

**Found by** a model tester of the store, by reading.

**Digests.** A comparison waited only for the highest log position of any digest. An entry behind a direct write of its own file becomes durable after later entries of other files, so a peer could sync from a promise that a power loss then removed.
It now waits for each position that was not durable when its digest was computed. Test: `comparison_waits_for_a_promise_behind_a_direct_write`.

**The control record** can hold a hash-only proposal and a recovery's origin. With 2,048 changes and a full retained list each, they exceed 256 KiB, and the share refused the vote. The limit is now 1 MiB.
Release 0.3.0 checks it only when it writes. Test: `control_record_has_room_for_two_of_the_largest_proposals`, which only adds up the sizes.

**A deleted file that stayed degraded under a running manager** was seen twice by a model tester of administration. We did not reproduce it.
