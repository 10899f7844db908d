# Open: in the model, a second move outran the data

**Found by** the long model check, in `small-grids` at seed 1045360 and `audits` at seed 1039830. No simulation or real run has shown it.

**Symptom.** Members of the second new placement never finished their handover.

**Cause.** They had to adopt a proposal, which needs its parent's blocks. Fewer than k members of the last two placements had those, and a catch-up asks no earlier one.
The members of the first placement still had the data.

**Why it is open.** The model's targets start without data, and its progress check [allows for that](../model-check.md) only in writes. A real manager
first waits until its targets have applied the latest version. So this is probably a gap of the model, and we changed neither it nor the product.

**Test.** The expected failure `second_move_finishes_before_the_first_has_copied_the_data`. The first seeds' schedules have changed, so it runs seed 5846 of `rollbacks`.
