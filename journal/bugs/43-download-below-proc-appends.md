# A download below `/proc/PID/root` appended to the file

**Found by.** The model tester `connectors`.

**Symptom.** `get` and `cp` to an existing file of a container left its old bytes followed by the new ones, and exited with
0.

**Cause.** Every path that began with `/proc` or `/dev/fd` counted as an open descriptor.

**Fix.** The destination's last component is followed link by link. It is a descriptor only if one of those links is in
procfs. The other components are left to the kernel.

**What failed.** `canonicalize` cannot be used: it turns a path below `/proc/PID/root` into the caller's own file of that
name.

**Cost.** None.

**Test.** `only_a_descriptor_is_appended_to` in `crates/cli/tests/destinations.rs`.

**After review.** A model tester found that following links by hand ignored `nosymfollow`. The status now comes from the
original path, so the kernel's refusal applies (`link_that_the_kernel_does_not_follow_is_refused`).
