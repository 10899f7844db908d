# `sync` destroys its own source, and the user's aliases

Found by a model tester (backup, field reports and design).

**Symptom.** With a subdirectory of the source under another alias as the destination, `sync --delete` overwrote and deleted source files before it reported the overlap. A sync into a home directory deleted aliases. A refused sync had already narrowed the mode of its destination.

**Cause.** Only the names in the arguments were compared, partly after the destination was opened. The walk noticed the rest, but failed only that entry. Nothing excluded the configuration directory.

**Fix.** `overlap.rs` searches the source, with its linked directories, for the destination, and the part of the destination that the run can change for the source, before anything is opened for writing. A file that the source links to is refused. The configuration directory is skipped on both sides, and a directory that contains it is not deleted.

**Options.** Searching all of the destination would make a small sync into a large tree slow. An unreadable directory does not stop the search, or one lost directory would stop every backup; the checks in the walk remain for that case.

**Cost.** Every run lists the source once more, and the destination's matching directories too. An export that renumbers inodes still hides an overlap.

**Tests.** `overlap_through_an_alias_or_a_link_changes_nothing`, `configuration_directory_is_neither_copied_nor_deleted`.
