# Certificates that former members sign

## Problem

A certified root carries the placement that signed it, and stays valid for ever. Seven servers were drained and marked lost. Their keys
then certified a proposal that had lost an ordinary race five versions earlier. One member showed it to the others, and all ten marked
the file as forked for good. Reading the code showed three worse uses of the same keys:

- For a version without a root, clients and shares adopted the forged root.
- A client that still used the old placement kept it as its highest root through the redirect, and its writer would sign it.
- A forged set of promises gave the losing body a high recovery ballot, which excluded an acknowledged rival.

## Options

| Option | Verdict |
|---|---|
| Reject certificates of lost servers | An idle file's head can be certified for years, and would become unreadable |
| Use the root if over f members hold it or its body | The plan. The model refutes it (`FewBodiesCorroborate`): two liars and one honest holder of the losing body suffice, and the version then has no k blocks |
| Only if over f hold the root | Sound, but one or two members can carry a real certified root through a move. They then refuse every vote on that version, and W servers no longer make progress |
| Over f hold the root, or W hold it or its body | Chosen, and [later limited](bugs/new-unconfirmed-holders-corroborate.md) to confirmed bodies. Every honest voter holds a body that an earlier epoch decided, so W is the highest threshold that stays available |
| Certify again in each epoch, with the root's holders voting | Sound and available, but a writer could no longer take over without the servers. Not built |

A gap remains, and a model test pins it. It needs W old keys, and a confirmed losing proposal on W - f
honest members.

The check is in two places: the round through which every reply passes, and the server's dispatch. No state machine sees an
uncorroborated root. It costs one more round trip for each handle, only for a file whose last writer died and that has moved since.

## Recovery ballots

Readers and takeovers ignore an earlier epoch's recovery ballot if over f reports lack its body. The model then found a file that stayed
unreadable, at seed 2,761 of the small grids: honest shares still refused to recover the rival because of that ballot. A share cannot take
a coordinator's word that it is obsolete. But a waiting reader makes every member coordinate, so each discards the vote on its own reports.

## The alarm

With a certified root, a contradiction is only a suspicion. An `admin` command to clear it would have needed durable state on each server,
because a restart finds the fork again. The alarm instead follows its cause: each share asks who reports the root, and repeats that while
the alarm stands. A silent member counts for the root, so stopping a server does not clear it.

A successor names only the signed form of its parent. So three servers with a certified version, which returned after a rival branch had
advanced, caught up over it without an alarm. They now compare it with the signed root first.

## Which forgeries are inside the fault model

The model allows f liars in each placement, and a manager signs only what the members have decided. W keys of one former placement exceed that: they could
also serve any stale version to a client that has not seen the move. So does a stolen manager key, which can move the file before its revocation. We still
require that a foreign certificate counts only if over f current members hold its root or body. Three uses broke that rule:

| Use | Effect | Now |
|---|---|---|
| A revoked manager signs a rival placement of the current or a later epoch, with invented members | Its recovery ballot was exempt from the check for earlier epochs, so one liar hid an acknowledged write | The report is invalid |
| A late joiner decides on f + 1 reports | "At most f lack the body" held with only the liars as holders | Over f must also hold it. With at most 2f reports two bodies can remain, and the joiner waits |
| A sync adopts an earlier epoch's ballot | After a power loss, two liars and one holder of the losing body made honest shares replace the acknowledged one | A sync ignores such ballots, since the handover has adopted every earlier decision |

Each has a test that fails without its fix. The model's certificates have no placement, so it checks only that the last two changes break nothing: 15,000 seeds of
each of six families. A revoked manager's certificate for an earlier epoch cannot be refused, because it equals one from before the revocation.
