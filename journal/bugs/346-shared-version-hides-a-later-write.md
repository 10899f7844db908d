# 346. A shared version hid a later write from `if_version`

**Found by** a model tester of the clients.

**Symptom.** Four threads wrote offset 0 through one Python `File`. A thread's returned version had another's later bytes, and its `write(if_version=that)` succeeded over them, 36 times in 40 rounds.

**Cause.** A client's writer combined all waiting unconditional edits, and gave each the batch's version.

**Fix.** Edits share a version only if they commute, so that each can count as its last: single writes of disjoint ranges, or a metadata update beside an edit of the bytes. That is the library's default, so Python and HTTP have it.
NBD opts out with `allow_later_edits_in_version`, since it shows no version. The mount does not: it commits one batch at a time, and takes the receipt as its next base.

**Options.** A version for every edit would limit the main job to one edit per round trip for each file. Disjoint writes therefore still return one version, or one `ETag`. The first conditional write on it wins, as if its own write had been the last.

**Cost.** One client's concurrent appends, overlapping writes and edits of several ranges to one file take a round each. So eight appending threads have the rate of one.

**Test.** `only_disjoint_writes_share_a_version`.
