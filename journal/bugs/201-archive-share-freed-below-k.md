# A former share of an archived file could be freed with fewer than k holders

**Found by** a model tester of administration, by reading. It reproduced in a test of the rule.

**Symptom.** With 9-of-15 and eight members marked lost, seven holders made a former member's share redundant. Its blocks may have been needed to decode the file.

**Cause.** With fewer than W members in the roster, `RedundancyCheck` accepted a recovery quorum, which can be as small as R. The default encodings have R >= k + f, but archive encodings have R = 5.

**Fix.** A version with blocks also needs k + f holders. If the roster has too few members for that, it needs k, and all but one of those members. Always requiring k + f would keep a share with lost state,
which serves nobody, from being refilled in place just when the file needs it most. The model's encodings have R >= k, and it does not count blocks separately, so it has no counterpart.

**Cost.** Such a server is no target until the file has those holders.

**Test.** `former_share_is_needed_while_too_few_members_can_decode_the_file`.
