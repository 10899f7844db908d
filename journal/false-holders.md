# Holders that serve invalid blocks

## Problem

A writer died after five of ten servers. Two racks then failed, one of them a holder's, and two of the other holders corrupted every
block that they served. Readers saw four non-holders, one short of X = 5, so they waited for a recovery. The recovery needed three
sound holders and had two. Every read failed although six honest servers held the acknowledged version. A write repaired the file,
because only the takeover counted invalid blocks against a holder.

## Options

| Option | Verdict |
|---|---|
| Return the old version once a recovery has failed | Unsafe. The same reports come from an acknowledged write with two silent holders, two lying non-holders and two slow disks |
| A coordinator tells readers who lied | Blocks are not signed by their server, so a coordinator could frame honest holders |
| The reader fetches the proposal like a takeover, from any k shares | It need not meet the liars: with three honest holders the fetch succeeds, and the liars still withhold their votes |
| The reader verifies all blocks of each holder separately | Chosen |

Safety needs no new argument. A proven liar could have sent an empty report, which every quorum already tolerates. The work is in
making the proof true: servers hashed no record that they served, so bit rot looked like a lie. They now hash the records of a pending
proposal, which no normal read asks for. The takeover had the opposite fault. It counted the refusal `Damaged` as a denial, so two
liars and one rotten disk could exclude an acknowledged write.

An audit can cost a download of the whole proposal from each holder. It starts only after a long poll has returned without the root,
and only if f false holders would reach X. One handle runs one audit for each holder, as a task that outlives the read. Liars that
refuse instead of corrupting prove nothing, and the file then needs W cooperating servers, as before.

## Model

The model's bodies changed no segment and its reads had no range, so the rule that lets a read ignore a proposal elsewhere in the file was
never run. Bodies now change one or two of four segments, and the freshness invariant tries three ranges and the size in every state.
The rule held.

| Mutation | Violates | First seed |
|---|---|---|
| A read checks only its first segment | Freshness | 0 |
| A read ignores a change of size | Freshness | 0 |
| A refusal proves a lie | Freshness | 0 |
| Invalid blocks prove nothing | Read progress | 27 |
