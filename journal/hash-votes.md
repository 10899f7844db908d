# Finishing a proposal on full disks

## Problem

Four of ten servers were full, none was down or lying, and files were unreadable and undeletable. An idle writer does not know
that the reserves are gone. Its next proposal reaches six shares: four non-holders cannot exclude it (X = 5), and six acceptors
cannot decide it (W = 7). Classic proposals have the same state, which blocks only writes and deletion.

## Options

| Option | Result |
|---|---|
| A larger reserve | Any number of idle writers can overrun it, and another program can fill the file system |
| The writer signs a withdrawal | Gives a definite error, but does nothing for a dead writer. Not built |
| A full share votes with the hashes whenever asked | The model finds an unreadable file within 11 seeds: hash holders make a proposal with too few blocks impossible to exclude |
| A second kind of signed vote, counted in certificates | Changes stored records, and has the same fault |
| Confirming after k + f acceptances | A lying coordinator could leave three honest holders with no disk full |
| Hash votes only after k + f acceptances | Chosen |

The first honest hash vote needs k + f signatures, none of which is an honest hash vote. So every certificate of W acceptances
implies k + f with blocks, and the stored certificates did not change.

The proposal is kept in the control record and not in the store. The store's proposal must follow its data, and a full share is
often versions behind. That also puts the rule in the share machine, which the model runs.

## What followed from it

- A root no longer proves W holders. A writer that did not count W acceptances itself asks the shares before it acknowledges.
  That costs one round trip, and only when a rival or a recovery finished the write and no later version is known.
- Applying the version would destroy acknowledged records on the only shares that have it. A reader's pin ends on a full disk,
  so the store got one permanent pin.
- The file was then readable and still undeletable, because a takeover waited for W current shares. A deletion now needs only
  their roots.

## A wrong guess

"Never skip a proposal that k members hold" seemed to cover hash holders too. The first 4,000 model seeds passed, and a longer
run found a file that stayed blocked with no liar: three shares had the blocks, a move replaced one of them, and three full members
adopted the hashes. Five holders were too many to exclude, and two too few to fetch. Hence the rule that N - k + 1 members without
the blocks exclude a proposal.

That state [remained](bugs/268-adopted-hashes-beside-a-lost-holder.md) if one of the three holders was lost, since two liars could then be hiding a decision.

## Checks

The model's `full-disks` family fills up to N - k - f disks amid races, moves, liars and power losses. Five mutations fail:
no hash votes, hash votes without k + f acceptances, an unreported hash vote, an early acknowledgement, and a freed parent.
The model does not free a retained parent on its own, and does not combine full disks with rollbacks.

## A write that never returned

Simulation seed 2210559 found it. After hash votes, the root's write-back runs concurrently with the wait for W stored copies. The
write-back failed first, when no batch was registered to receive its error. The wait then succeeded, and the batch waited for a
write-back that no longer ran. The driver now starts another when it registers such a batch. The model could not find this, because
batches exist only in the driver.
