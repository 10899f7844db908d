# Evidence that a root is final

## The problem

Below ten racks, two racks leave fewer than W servers, so a reader returned a root that only R had. [A later read could go back](bugs/74-reads-go-back-below-ten-racks.md).
We had [proved](bugs/36-monotonic-reads.md) that unavoidable, but the proof assumes that a read must finish in every state. Only a file whose commit is in flight has to wait, if a reader can tell it from the others.

## Options

| Option | Result |
|---|---|
| Require W, or N - L, holders | Tried earlier. Every file is unreadable with two racks down, or with one more silent server |
| Only the writer's signed statement | A killed writer, a certified root and every file of an earlier release would have none |
| Only the shares' own records | Each edit would cost 90 inspections, or be unreadable for a second or two. Readers need f + 1 honest records |
| A third round before the acknowledgement | Closes the gap between the acknowledgement and the statement's arrival, for a round trip on every edit |
| **The statement without a reply, and records as the fallback** | Chosen |

The evidence travels in the reply to `Commit`, not in every read's answer. A read with W holders needs none, so it verifies no further signature.
With two racks down, a client's first read of a version takes two round trips as before, and no longer waits a second for silent servers.
The reduced write-back, its timer, the `ReadOnly` refusal and reduced read access are gone.

We considered treating the roots of earlier releases as final, or as final on N - L members. A commit that was in flight at the upgrade looks the same, so they get evidence like any other: in the first sync that reaches W members.

## What failed

- Logging the statement advances the position that makes a root "durable". Another client's read directly after an edit then took two round trips. A share with evidence now counts as a holder.
- At first a share only asked. A dead writer's root on one server then stayed without evidence until the peers' sweeps, for minutes. The share now forwards it.
- Its timer was that of recoveries, which every accepted proposal restarts and a busy server extends to 60 s. It has its own timer now.
- A reader asked each holder once, so it missed evidence that arrived a second later, and failed after 30 s in the promise check. It now asks twice a second.
- `resolve` acknowledged a write without a statement, so a read on five servers failed. It now sends one if it has the key.
- The model's fair schedule had relied on the removed timer to continue a read after a poll (`restarts`, seed 1538).

## Cost

From feature level 1 on, writers use [three rounds](bugs/110-commit-during-rack-loss.md) instead, and only certified and earlier roots need evidence.

Below ten racks, each acknowledged version costs one signature, N messages without a reply, and a control record of about 1,300 bytes in each log. Nothing waits for them. Ten racks pay one byte for each share.
While fewer than W servers answer, a file is unreadable if its commit, or its statement, was in flight when they failed. Those are the busiest files.
