# Re-signing skipped files whose racks had changed

**Found by.** A model tester.

**Symptom.** After `admin set --rack`, revoking a stopped manager reported 0 re-signed files and succeeded. Its files could then
only be salvaged.

**Cause.** When the new racks allowed no placement, the repair reported that it had nothing to do, and nobody checked the signer
afterwards.

**Fix.** A file that still has the signature after its repair is a failure, whatever the repair returned.

**What failed.** Nothing.

**Cost.** Such a revocation is refused until the files fit the racks.

**Test.** `re_signing_fails_if_changed_racks_allow_no_new_placement` in the manager's scenarios.
