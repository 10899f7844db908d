# 291: A root that a read request carried skipped the corroboration

**Found by** reading, while the fix of [bug 121](121-liar-changes-a-snapshot.md) began to carry roots that way.

**Symptom.** A share recorded a certified root that the keys of former members had forged, if it arrived in a `ReadHead`.

**Cause.** `FileRequest::get_root`, which selects the requests that [need corroboration](../../docs/recovery.md#certificates-of-former-members), omitted that request.

**Fix.** It includes it. **Cost.** None for writer-signed roots.

**Test.** `read_request_plants_no_forged_root`.
