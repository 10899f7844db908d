# Leases of clients without the file's key

## The problem

A shared lease needs no key, so that a read-only mount can lock. A reader that retook its `flock` as soon as
`lock break` had ended it blocked the file's writers for good. Reading the table for the same kind of fault found three more
requests with that effect:

- 4,096 invented client ids filled the file's table. Revoked leases stay in it, so a writer's lease was `Overloaded` after a break too.
- A reader that shares the writer's credential could release the writer's lease, or renew it under the highest generation.
- Long names made the list exceed a message, and `lock break` lists before it breaks.

The table now records whether each holder proved the key, counts the two kinds separately, and bounds the list.

## What ends a reader's lease

| Option | Why not |
|---|---|
| A writer revokes it on contact | A read-only SQLite client would read pages of two transactions under its lock |
| It ends 30 s after it first refuses a writer | An honest reader silently loses a long lock. Each server also starts and resets that timer by itself, so a reader can rotate among servers and always hold four |
| A break refuses the broken credential for an hour | A render farm shares one credential, so breaking one stuck node would stop all its readers |
| A break refuses all keyless leases for 30 s, and doubles that if it has to be repeated | Chosen |

Only the last was built. A break reaches all servers at once, so their exclusions coincide. The refusal names the
reader's credential, which the administrator can revoke.

## A dead client's partial lease

A client that dies while it acquires or releases can leave a lease on at most f servers. With two others down, writes failed as
unavailable after their 7 s timeout, 5 s before that lease expired. The simulation excused every failure in which an honest
server named a lease, which would also have hidden a lease that never ends. It now excuses only a live client that holds or is
acquiring that lease. The writer extends its deadline once, by up to 12 s, if such refusals are all that it lacks for a quorum.
A shorter lifetime before the first renewal would have covered acquisitions but not releases.
