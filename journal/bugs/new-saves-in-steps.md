# A killed save in two steps lost the old version

**Found by.** A model tester.

**Symptom.** A program emptied a file by path, or wrote and closed a header as `numpy.lib.format.open_memmap` does. It opened the file again and was killed.
The trash had no copy. The copy for `numpy.save` followed the commit, so a crash of the mount lost it.

**Cause.** The first step sends the requests of a complete save, and the `close` of a duplicate those of the last one.

**Fix.** The copy precedes each commit that is likely to be unfinished:
- a `truncate` to 0 by path;
- a rewrite with at most half as much data as the old version, if that has over 4 KiB;
- a `close` whose process or child has a duplicate in `/proc/PID/fdinfo`, or hides its descriptors.

Full servers and an unreadable version do not stop the first two, which free space. Any other replaced version stays pinned for 5 s after the release.
A descriptor that is opened for writing meanwhile keeps the pin, and a kill of its process copies the version.

**What failed.** Copying before every `close` is complete, and also keeps a colleague's version that `cp` replaces. But every overwrite then needs room for a copy and leaves it for a week,
and `ftruncate` cannot empty a file on full servers. So two gaps remain, each with an expected failure: a larger first step whose second does not begin within 5 s, and a duplicate in an unrelated process.

A tester found five faults in the first version. The new copies purged a colleague's version, which now has its own limit. A failed optional copy counted as a required one, and its space failed the next step.
A retry cancelled the copy for a kill. And an `ftruncate` that ended at an unlock or `fsync`, as in `qemu-img convert`, had no pin.
A logger also kept an emptied log pinned, so descriptors with `O_APPEND` no longer count.

**Cost.** Those calls first download and upload the old version: 7 or 8 round trips for a small file, and 0.3 s for 40 MiB on one machine. That includes each `numpy.save` over a file,
which fails with `ENOSPC` if the copy does not fit. `truncate` by path frees space only when its copy expires. Each `close` that ends a rewrite reads the caller's descriptors. Other overwrites free space 5 s later.

**Test.** `rewrite_ends` in `crates/mount/tests/simulated`, and `exits::close_waits_for_the_trash_copy_if_its_process_or_a_child_has_a_duplicate` in `crates/cli/tests/mount`.
