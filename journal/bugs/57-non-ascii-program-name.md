# A thread name that is not UTF-8 hid its process

**Found by:** the model tester `mount`.

**Symptom:** A program with a Cyrillic name loaded a file on one thread and saved it on another. Its stale save succeeded, and its `close` returned 0
without a commit.

**Cause:** Linux truncates a thread's name to 15 bytes, also inside a character. The `procfs` crate rejects a status file that is not UTF-8, and the
mount then used the thread ID as the process ID.

**Fix:** The mount reads the file as bytes and parses only the `Tgid:` line.

**What failed:** Nothing.

**Cost:** None.

**Test:** `identities::thread_whose_name_is_not_utf8_has_the_base_of_its_process` in `crates/cli/tests/mount`.
