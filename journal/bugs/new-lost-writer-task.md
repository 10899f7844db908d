# A stopped runtime or a panic made every later write of a file hang

**Found by.** A model tester.

**Symptom.** After one write from a second runtime that then went idle or was dropped, or after a panic in `update_metadata`,
later writes through the same `Client` never returned.

**Cause.** The one task that commits a file's edits ran on its first caller's runtime, and called the user's function.

**Fix.** Tasks that outlive their caller run on the runtime in which the client was built. A panic of the function rejects
only its edit.

**What failed.** Rebuilding the writer in a drop guard would not help with a runtime that is only idle.

**Cost.** A client's own runtime must keep running.

**Test.** `crates/cli/tests/runtimes.rs`.
