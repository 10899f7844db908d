# 312. After a sixth rack was added, a later write could enter a snapshot

**Found by** a model tester of the fixes of snapshots and locks, as a variant of bug 270.

**Symptom.** A file had the 3-of-14 default of five racks. With a sixth rack added, and two racks and a gateway cut off, `snapshot create` succeeded, and the gateway's later save replaced the snapshot's bytes.

**Cause.** `can_hold_read_quorum` judges only the encoding of a new file. The earlier files still have a read quorum in two racks.

**Fix.** If four or more servers in several racks are absent, the manager asks the others for any placement with R members among them. They search their digest tables, and the placement's signature keeps a liar from inventing one.
That covers custom encodings with f = 2 as well. The servers without a finished search must also be a tolerable absence.

| Other option | Why not |
|---|---|
| Assume every default that a smaller grid could have had | No change would succeed with two racks down, on any grid with three servers in a rack |
| The smallest read quorum and the largest rack load of each server's shares | Those of two files would combine, and a liar's numbers cannot be checked |
| The existing filtered listing | Its threshold is one number. With 4, it returns most files of a grid of six racks |

**Cost.** Two more rounds, of up to 2 s each, for a change of the catalog during such an outage. It exits with 5, and scheduled snapshots wait, while one such placement exists, a deleted file's included, or while restarted servers still build their tables.
It needs feature level 1, so the bug stays until `admin upgrade finalize`.

**Tests.** `change_is_indeterminate_while_a_read_quorum_of_an_earlier_default_lacks_it`, `change_is_indeterminate_if_the_servers_do_not_search_their_shares` and `change_succeeds_without_two_of_six_racks_if_no_file_has_an_earlier_default`.
The earlier expected failure used 3-of-10, and not the default.
