# A drain freed a pinned version under its reader

**Found by** the model tester `history`.

**Symptom.** After one edit and the drain of eight of a file's servers, a running `get` exited with 4 and a `--pin` descriptor gave `EIO`.

**Cause.** A move copies only the latest version. The former member freed its share whatever its pins, and the reader renewed with, and read
from, only the newest placement that it knew.

**Fix.** A former member keeps its share while a client has a pin on it. A pin remembers the placements of its lifetime and renews with all
their members, and a fetch that the present members cannot serve asks those. Each renewal also asks one member for the placement, so an idle
reader's pin reaches the new members while they still have its version. Listings name the pinned versions. While
fewer than k + f members have one, its former holders count as holding a share, and `admin remove` refuses them.

**What failed.** Copying pinned versions in a move was not tried: it multiplies the repair traffic by a number that any reader chooses.
So a replaced version is lost to its reader once fewer than k of its holders run and keep their old shares. A former member also gave
its share up when a drain moved the file back to it, as a model tester showed. Such a drain now waits. The repair of an unsound share prefers other
targets, but must not wait for a reader. The pins first travelled in a new field of the public
`ShareSummary`, which broke programs that build that struct. A page with pins is now a reply of its own, `SharesWithPins`.

**Cost.** A drained server frees that share only after the last pin. A renewal sends one more request. A drain lasts until such a reader has finished.

**Test.** The manager's scenarios in `pinned_readers` and `replaced_versions`. `drain_back_to_former_members_waits_for_their_pins_and_a_repair_does_not` fails without that rule.
