# Administration took a deleted file in a snapshot for one without data

**Found by:** model testers of administration and of the design.

**Symptom:** `admin remove` dropped five of the 15 shares of an archived file that only a snapshot showed, without `--force`, and two racks then destroyed it.
`admin tombstone` said that such a file "holds no data". `admin files` omitted it, and `status` left it out of most counts.

**Cause:** Before snapshots, a deleted file was only a last root. The manager and `admin` still asked whether a file was live.

**Fix:** `FileState::has_data` is true for a live file, and for a deleted one that retains a version. The counts, the assigned shares, the urgency of a repair, `recover`, the re-signing of placements and
the kind that `admin` sees all use it. The risk to a retained version now also counts a server that is down, which may hold it.

**Considered:** Separate counts for these files. Every alert and every loop of the runbook would have needed a second term, so they are part of `files.total`.

**Cost:** None in speed. Such a file can now make `status` say "No" and `admin remove` refuse, until its snapshots are deleted.

**Test:** `deleted_file_in_a_snapshot_needs_its_servers_and_takes_a_tombstone` in `crates/cli/tests/admin_risks.rs`.
