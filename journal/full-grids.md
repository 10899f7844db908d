# Working on a full grid

## Removing files

`rm` failed although each server kept a reserve. The client refused the write: a directory page is data, and only edits that shrink
a file could use the reserve. Directory edits now may. That was not enough, for two reasons.

- Removing a directory is a transaction, and its decision record is a new file, which full servers refused. Letting every creation
  into the reserve would have placed ordinary shares on full servers. So `CreateInReserve` is a separate request.
- The reserve can be gone, because another program took it. The store now lets a small proposal take half of the headroom that it
  keeps for checkpoints.

All directory edits use the reserve, also `ln` and `mv`, since edits are batched and a removal can grow the tree too. A program that
adds links without end can therefore exhaust it.

`df` showed free space during ENOSPC because it used statuses up to 5 s old, and counted the reserve. It now asks again every server
that had less than 4 GiB free. Clearing the cache on a failed write would have missed the writes of other clients.

## Catching up

A catch-up builds the new version beside the old one, and switches atomically. After a complete rewrite that takes room for the share
twice. Without it the copy failed near its end, was discarded, and began again within half a second: one server wrote 9.7 GB.

| Option | Drawback |
|---|---|
| Drop the share and fetch it whole | Loses its votes, and fetches what has not changed |
| Free everything before the copy's position | An interrupted copy loses unchanged records too |
| Free only groups whose successors are staged, and only when space is short | Chosen |

The freed records belong to a version that a signed root has superseded, and a pin keeps its own references. We do not wait for W
other shares to be current, since catch-up matters most when they are not. The cost is that salvage cannot get the old version
from this share if the new one is lost during the copy.

An interrupted copy leaves many damaged nodes. The old comparison failed on the first, recorded it and started again, which would
have taken one attempt for each. It now treats damage as a difference and goes on.

A share that has outgrown the disk cannot be helped. It is not copied again until twice the bytes of the failed attempt are free,
the file shrinks, or an hour has passed. Our first version also waited 20 s for released space before giving up, during which the
server reported `full` and not `behind`. It now gives up as soon as no checkpoint is pending.
