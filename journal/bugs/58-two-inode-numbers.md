# One file had two inode numbers

**Found by:** the model tester `studio`.

**Symptom:** `cp` from a read-only link onto the file's own name emptied the file. SQLite lost a committed row if one process had a reading and a
writing connection, through such a link or with `--pin`.

**Cause:** `st_ino` included the entry's authority, and each pinned version had its own. Both programs use `st_ino` to recognize that two paths are
one file, while the mount keeps one session and one lock table for it.

**Fix:** The `st_ino` of a file derives from its ID alone. Only the node ID differs by authority and version. The entries `.` and `..` of a listing
reported node IDs, and now report `st_ino` too.

**What failed:** Nothing.

**Cost:** Every `st_ino` changes once with the upgrade, so tools that cache it, such as `git status`, read each file once more. With `--pin`, it no
longer distinguishes two versions.

**Test:** `identities::file_has_one_inode_number_through_a_read_only_link` and `identities::pinned_reader_and_writer_have_one_inode_number` in
`crates/cli/tests/mount`.
