# 270 and 286: On four or five racks, a tolerable absence was a read quorum

**Found by** a model tester, as variants of bugs [115](115-partition-leaves-files-out-of-a-snapshot.md) and [122](122-existing-snapshot-is-reported-as-deleted.md).

**Symptoms.** Two of five racks and a client were cut off, and the snapshot commands exited with 0 on the other side.

| Bug | The client's | Result |
|---|---|---|
| 270 | Next write | It entered the snapshot, although it began after `create` had returned |
| 286 | `get --snapshot`, after that name was deleted and created again | It returned the deleted snapshot's bytes |

**Cause.** Any absence within two racks was tolerated, on the belief that it is below R. But two racks hold R shares of 3-of-14, 3-of-15, 2-of-12 and 1-of-8.

**Fix.** A change is acknowledged only if the absent servers cannot be R members of a file with the grid's default encoding.

**Rejected.** Requiring answers from outside two racks in the writer's check and in the reader. Reads, renewals and lookups all serve as that check, and some must work with two of four racks down.

**Cost.** On four or five racks, `snapshot create` and `delete` exit with 5 while two racks are down, and scheduled snapshots wait. Files are not writable then either.

**Test.** `change_is_indeterminate_while_a_read_quorum_of_the_default_encoding_lacks_it`.
