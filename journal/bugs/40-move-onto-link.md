# `mv` onto a link to the same file moved nothing

**Found by.** The model tester `connectors`.

**Symptom.** `mv` of a file onto one of its links exited with 0 and left the owner in place. Removing the old directory later
freed the file.

**Cause.** The rename followed the POSIX rule for two hard links, which assumes that either name keeps the file alive.

**Fix.** An entry replaces a link to its own file like any other target. A link that would replace its owner gets
`Error::OntoOwner`. Only a rename of a name onto itself does nothing. The mount uses the same code.

**What failed.** Linux returns from `rename` without asking the file system if both names have one inode, so there both names
remain, as POSIX specifies. GNU `mv` refuses that case.

**Cost.** None.

**Test.** `renames::rename_onto_a_link_to_the_same_file_moves_the_entry` in `truckee-directory`. A test in `entries.rs` had
pinned the silent success for a link onto its owner, and now expects the error.
