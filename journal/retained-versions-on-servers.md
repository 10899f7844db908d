# Retained versions on the servers

A store can keep a listed tree, but that alone does not make it durable. A catch-up jumps to the latest root, a move copies only that root, and a former
member frees everything once its successor has it. Each move would have cost a version one holder.
[The protocol page](../docs/retention-protocol.md) has the resulting rules. The figures below are from the scenarios in `retained_shares`, which are deterministic.
Their file has 2 MiB and eight retained versions: six edits of 4 KiB, one replacement and one restore.

## One check for freeing a share

The release of a moved share was a state machine that the model ran. Lost and replaced shares had a second check in the server, with a lower quorum and a shortcut:
a signed deletion made a share redundant at once. That shortcut would have freed a deleted file's versions. Both now use `RedundancyCheck`, whose
`FreeingReason` holds the two differences. The family `replacements` runs the weaker form, which the model had never checked. It found nothing.

The check counts the members that do *not* report a version as missing, instead of comparing lists. A retired share applies no roots, so its list is old,
and a share with lost state has none. An honest member that has applied the required version lists every version that matters.

## Copying

| Option | Result |
|---|---|
| Copy each version whole | Not built. Nine trees of 786,432 bytes: 4.1 times the peers' space |
| Copy each as a difference from its neighbour | Not built alone. It stores a restored version twice, and the contents from before a replacement too if the share already had them: about 1.5 times |
| Start from the neighbour, and take each differing subtree from any local version with its hash | **Chosen.** 1,720,320 record bytes, exactly the peers' figure, after a catch-up and on all ten successors of a drain. The catch-up received 2.6 MB for 2.1 MB of new contents |

The plan was oldest first. Newest first is better: the latest version is there already, and the newest retained ones are the likeliest to be restored.

The copies have their own tasks. In the share's repair task, a copy of 60 GB would have delayed its next sync or handover by as long as it took. They never become
urgent either, since they would then compete with the latest versions of files that have no spare voter.

Because members vote first, several moves can outrun the copies, and then no known placement names a holder. We considered letting former members announce
themselves. The first to do so would hear "unrecoverable" before k had announced, and free its copy. So the member asks the whole roster, which is rare enough to afford.

## Healing

Rot in a group that eight versions share is damage in each of them. The first attempt gave a healed group only to versions whose damage was already
known. Most is not known yet at that moment, and the share grew from 1,720,320 to 2,506,752 bytes. Giving it to every version with the same hash keeps 1,720,320.

## Unrecoverable versions

"A former member waits for W holders" and "a lost version blocks nothing" conflict. On twelve servers, two retired shares that wait for good leave no target for any repair.
One member's verdict cannot end the wait, since liars could then free every former member's copy. Over f verdicts include an honest one. An honest verdict counts every live server of the
grid that gave no definite answer as a possible holder, so with k servers of a large grid down there is no verdict until they return or are marked lost.

The cost: former members then free the intact ranges of that version too.

## Expiry

| Rule | Fails when |
|---|---|
| The share's own clock | One clock is wrong (`ExpiryByOwnClock`) |
| Over f peers | f liars and one wrong clock free it on every share (`ExpiryByPeerClocks`) |
| Both | **Chosen** |

It needs no new traffic: each sweep already inspects the peers. A share with an old list could still free a version that a later root has named, so no list may postpone an
expiry. That forbids naming an old automatic version. Restoring it and naming the result has the same effect.

## What the model found

`RetainedDurability` demands W - L holders of each listed version after any two racks fail. Eight mutations, one for each rule, violate it.

We had assumed that the acceptor's rule sufficed. In 3 of 10,000 runs it did not. A takeover for a deletion succeeds although fewer than W shares store the head, and the model's writer then
retained that head. Six shares accepted, a recovery finished the deletion with hash votes, and the version had six holders. In the other two runs nobody could finish or exclude the proposal, and the file
could no longer be deleted. The client already refused such a write in `check_admission`, which the model's driver skipped. The writer machine now asserts it.

## Other mistakes

- A catch-up that did not fit was not repeated for an hour, even after `version delete` had removed the version in its way. A new list digest now ends that pause.
- It also kept a listed applied version past its expiry, which only applied lists were checked for. A model tester found that. The catch-up now asks its peers by the same rule.
- The pause after a failed copy was four times its duration. Waiting for silent peers costs nothing, yet it caused pauses of up to an hour. The pause now follows the discarded bytes.
- That pause alone let a server without room for a version write 132 MiB in 120 s, as a model tester measured. Such a copy now waits for space, as a catch-up does.
- [A fetch of a replaced list waited for silent servers](bugs/new-superseded-fetch-waits-for-silent-servers.md).
