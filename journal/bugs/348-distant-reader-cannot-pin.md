# 348. A distant reader could not pin a busy file

**Found by** a model tester of request histories.

**Symptom.** With all servers up and checkpointing under load, `get`, `read` and a mount failed after 9 to 19 s with "pinning the version", at a round trip of 300 ms.

**Cause.** A reader fetches the root, and pins that version one round trip later. Under pressure a store keeps a replaced version for less than that, so every attempt named a dropped version.

**Fix.** A share that refuses a client's pin for that reason pins the version that its refusal names, under the same identifier. The reader pins the version that most refusals name, and only then drops the first pin.
That version is newer than the reader's freshness round, and is written back like any other root. No message changes.

| Option | Verdict |
|---|---|
| A flag in the freshness round that pins | Not built. It needs a new message, and that round asks only R shares |
| Keep every later version for some seconds | Not built. It delays the checkpoints that the pressure needs |

**Cost.** A reader that has lost its pin and keeps renewing it holds one recent version on each share, as it held the old one.

**What remains.** An attempt needs k + f shares that name one version. If commits arrive faster than the pin's requests spread, it starts again.
A mount's large read requests its pin without waiting, so that pin can still come too late. Bug 349 covers that case.

**Test.** `distant_reader_pins_a_busy_file_whose_versions_end_within_a_round_trip`.
