# Thousands of shared leases on one file saturated its servers

**Found by** the model tester `history`.

**Symptom.** With 4,080 idle holders, each server of the file used a whole core. A write to another file took up to 22 s.

**Cause.** Each renewal copied and sorted all claims of the file, to compare 16 of them with the record on disk.

**Fix.** The table selects those 16 first, and merges the others without copying them.

**What failed.** Nothing was tried and undone.

**Cost.** None. A renewal still visits each grant, so 4,080 holders take 29% of a core. The other write then takes 30 ms.

**Test.** `record_of_many_grants_copies_few_claims_and_covers_all` in `truckee-protocol` checks the number of copies, and that the record is unchanged. No test measures the time.
