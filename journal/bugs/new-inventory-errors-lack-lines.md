# Errors of `admin add` did not name the inventory's line

**Found by.** A model tester.

**Symptom.** The error for a bad row had no line number.

**Cause.** Only the parser knew the lines. The later checks did not: invalid or long names and racks, and conflicts with the roster. Nor did the check for UTF-8.
`admin init` shared all but the conflicts.

**Fix.** The inventory keeps each server's line. If a check fails, the error names the last line of the shortest prefix that fails it.

**What failed.** Nothing.

**Cost.** None.

**Test.** `add_names_the_line_of_the_first_invalid_row` and `invalid_inventory_creates_no_file` in `crates/cli/tests/admin.rs`, and
`errors_name_the_line_and_the_value` in `truckee-inventory`.
