# Telling a wiped server from a move's target

## Problem

A server that has lost its state must never vote again in that epoch, and anyone may forward a
placement. Those two rules collide. Take a server that joined epoch e + 1 as a target, voted, and was
then wiped. When someone forwards e + 1 to it again, it looks exactly like a fresh target: it would
run the handover and vote a second time, without the proposals that it had accepted. We found this
on paper while designing the control record, before any test existed.

## Options

| Option | Why not, or why |
|---|---|
| Only a manager may install a placement on a target | A manager's retry is also a replay |
| A server-wide disk identifier in the roster | Needs the authority's signature for each wipe, and misses the loss of one share |
| A random incarnation for each copy, named by the placement | Chosen: 16 bytes a member, and the number is lost with the state that it protects |

Shares that the creator makes have incarnation 0. That is safe because creation needs a proof that is
bound to the creator's live connection.

## Late joiners

The handover needs W members of the previous epoch. A continuing member that was down during a move
of three shares can come back to find fewer than W of them, and would stay out for good. It may
therefore use W members that already vote in the new epoch: each has finished the handover, so the
takeover rule finds the same proposal there.

## Busy files

A handover nearly always meets a proposal in flight, and a target that had to fetch each one would
chase the writer. A share that has any root for that version has nothing to adopt, so a joining share
records roots although it refuses to vote. The writer's next message then ends its handover.

A fetch can follow a redirect into the next epoch, where the same share index names another server. That
server's "I do not have it" would have counted against the true holder and could have discarded a
complete proposal. Denials count only while the epoch is unchanged.
