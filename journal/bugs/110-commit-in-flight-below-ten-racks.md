# Below ten racks, a file that is being edited when two racks fail is unreadable

**Open. Found by** a model tester of the targets. It is the price of [bug 74's fix](74-reads-go-back-below-ten-racks.md).

**Symptom.** On five to nine racks, reads of such a file fail as unavailable until W servers answer.

**Cause.** Two racks leave six of ten shares. They have the new root, and no [evidence](../final-roots.md) that it has been on W.

They cannot return the older version: the four silent shares may have the root, so the write may be acknowledged. Nor can they return the new one: the four may lack it, and with one liar they are a later read quorum that goes back.

| Option, none built | Effect | Cost |
|---|---|---|
| Acknowledge only once L + f + 1 shares have synced the statement | Every acknowledged version stays readable until the next commit begins. A busy file is nearly always in one | Another round trip and sync for each edit below ten racks |
| Readers wait for a classic proposal that they cannot exclude, as for a fast one | Six holders of the root could return it, since the later quorum would see the proposal or its confirmation | A dead writer then blocks reads while two racks are down, and servers must recover classic proposals, whose trial failed eight scenarios |

**Test.** `file_stays_readable_if_two_of_five_racks_fail_during_its_commit`, an expected failure.
