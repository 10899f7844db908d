# Retaining without a round trip

A retaining proposal needs two inputs that a plain one does not: its parent's list, of which a root has only the digest, and the median of the servers' clocks.

| Option | Cost |
|---|---|
| Fetch both when an edit retains | One more round trip for every command |
| Fetch both beside the promise round | Eleven more messages for each takeover and lease, and the list's digest is unknown until a promise arrives |
| Return both with the promises (chosen) | Eight bytes from each share, and the list from N - W + 1 of them, so that every quorum has one |

Another client's change forces a takeover, so the writer always has the list. Two cases have no recent promise. A creator never asks for one, and a long session's
reading is extrapolated for only 90 s. So an edit that may retain refreshes a reading of over 45 s in the background, and after a pause the clocks are read during the
round that an old head needs anyway. `retaining_adds_no_round_trip` compares six such cases with plain edits, on 4 to 40 racks. One case still pays: a
library writer's first retaining edit within a second of a plain one, if it has no recent reading.

Each file has its own reading. One for the whole client would save the creator's ten messages, but a file with too many liars could then expire other files' versions.

## Batches

Queued edits share a version, so the contents between two of them never exist on a server. If the second is a save, it cannot be undone.

| Option | Result |
|---|---|
| Retain only the batch's parent | Of two concurrent `PUT` requests, the first is acknowledged and unrecoverable |
| Each save starts a batch | Concurrent `PATCH` requests to one file take a round trip each |
| The same, but single writes to disjoint ranges share one (chosen) | Every acknowledged byte is in some version, and the parent undoes all of them |

## Restore

Each share starts a sealed staging from its retained tree, and the proposal replaces the root node with it. A takeover treats that as any staged write. Restoring by a copy
would move 4.6 times the file.

The new version takes the current metadata, not the old. That holds a directory's intents and the mark of a replaced file, so old metadata would revive a trashed
file, or make a restored one refuse all writes.

## Reads

A request for a retained version carries the latest root, so that a share that has missed the commit can list it. The client's cache looks a range up under the
root of the request. We guessed that it would answer with the latest version's bytes, but the tests pass without a bypass, because the collector compares tree roots. Retained reads
still bypass the cache: it could never hit, and its proofs would be for the wrong tree.

A refusal alone never gives "not retained", since liars could invent it. The client reads the latest list and the clocks again, and reports that only if they agree.

## Costs

With a full list, a retaining save sends up to 28 KiB more than a plain one ([figures](#measurements)). A delta of the list would remove most of that, but no target needs it.
At a round trip of 100 ms, `version keep` takes 1.1 s and `version restore` 1.4 s, against 1.0 s for `write`. Most of that is a new process's connections and path lookup.

In the simulation, a named version of a 64 MiB file kept 24 KiB on a share for each of 200 scattered 4 KiB edits. That is 16 times their records, since an edit copies its whole group.

## `cp`

`cp` onto an existing file makes a new file and moves the old one to the trash, with its versions. An edit in place would put both in one list, but would also give the new contents to
every holder of the old capability, and end the documented `trash restore`. It stays as it is.

## Measurements

| Operation, with 16 automatic versions | Network KiB, 64 MiB file | Network KiB, 4 GiB file | ms, 4 GiB file | ms at a round trip of 100 ms | The same without retention |
|---|---|---|---|---|---|
| `write` of 4 KiB | 126 | 121 | 34 | 982 | 956 |
| The same through a mount | 93 | 94 | 18 | 425 | 425 |
| Through NBD | 69 | 68 | 16 | 120 | 117 |
| Through HTTP | 148 | 144 | 40 | 871 | 887 |
| `version keep` | 185 | 187 | 36 | 1,128 | |
| `version restore` | 131 | 129 | 46 | 1,412 | |

Bytes are the maximum of three runs, and times the median. Each is a process's first write; the commands and HTTP also open their connections in it. The grid had 12
servers of a development build on one busy machine with 32 vCPUs, with its data in tmpfs. The 4 GiB file is sparse, with 512 MiB of data. The last two columns use the 64 MiB file. As root:

```sh
unshare -n sh -c 'ip link set lo up; scripts/benchmark-versions target/debug/truckee --size-mib 4096 --data-mib 512'
```
