# A reviewer can salvage a replaced version from servers that missed the save

**Found by:** a model tester of caches and guards. **Fixed on servers that their peers can reach.**

**Symptom:** 40 s after a save that three servers had missed, `salvage --at-version` with only a read capability returned the replaced bytes.

**Cause:** A share serves its own latest version to any reader, and learned of a later one only at its next sweep or request.

| Option | Verdict |
|---|---|
| `salvage` refuses a version that has a successor | Not built. A modified client would ignore it |
| Each share passes each root to its peers | Not built. It multiplies the messages of every healthy edit |
| A share asks its peers before it serves a reader | Not built. It adds a round trip to cold reads |
| The writer names the members that it cannot reach, for version 1 and for a root that changes the retained versions or shrinks the file | Replaced. It missed edits in place, and the saves of [bug 331](331-unretained-save-is-not-forwarded.md) |
| The same after every write | Built |

**Fix:** A second after a write, or at a flush, the writer checks which members are unreachable or silent. It sends their indexes in `ForwardRoot` to f + 1 others, which publish their root to them. They then catch up.
It needs feature level 1. It changes no quorum, since any reader could already publish a root.

**Cost:** A timer for each written file, and no message on a healthy grid. With a member down, f + 1 requests for each such file and second, and each of those servers sends the root to that member.

**Tests:** `reader_cannot_salvage_a_version_from_servers_that_missed_its_successor` and `reader_cannot_salvage_a_version_from_servers_that_missed_an_edit_in_place`.
`one_round.rs` bounds those requests in an outage, and forbids them on a healthy grid.

**Open:** A server that hears from neither the writer nor a peer cannot know of the save, and could only refuse all readers (`reader_cannot_salvage_a_version_from_servers_that_are_cut_off_from_their_peers`).
The peers try once, so such a server waits for its sweep after the partition heals. So it does if the writer is killed within the second.
