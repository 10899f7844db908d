# The Python package

Pipelines could reach the grid only through a mount or HTTP. The package had to keep the four guarantees with its default
options, and stay within 20% of the library on small edits and range reads.

## Who runs the event loop

A lone read takes under 0.4 ms, and waking a thread about 45 us. Leases and pins need renewals while Python computes, so
some thread must run the event loop between calls.

| Option | 1 thread, operations a second | 8 threads |
|---|---|---|
| The Rust library on one event loop | 2,826; 2,704; 3,024 | 5,164; 5,866; 5,181 |
| **A calling thread takes the event loop from the background thread** | 2,258; 2,558; 2,648 | 5,244; 5,121; 5,480 |
| The background thread keeps it, and callers poll only their own futures | 2,080; 2,228; 2,279 | 7,148; 6,937; 6,962 |

These are three alternating runs of release builds of 42ac8083: `crates/python/benchmarks/main_job.py` and the `main_job` example of
`truckee-bench`. The load is a closed loop of the studio's sizes, 20% writes and skewed offsets, with every read checked. Ten servers had their
data in tmpfs, on 32 vCPUs with a load average of 9 to 17. The last row is the same code without `notify_waiters` in `WaitingCall::register`.

The chosen option has 0.80 to 0.95 of the library's rate with one thread, and 0.87 to 1.06 with eight. At load averages of 37 to 200, twelve more pairs ranged from 0.76 to 1.52.
The other option misses the target with one thread, at 0.74 to 0.82. I expected it to lose everywhere, but with eight threads it is a third faster, probably because
no caller competes with the event loop or waits for the GIL while owning it. Taking the loop only for a lone caller might get both; it was not tried.

Spawning each call as a task was not built. It has the same two wake-ups as the last row, and needs owned arguments.

## What a read-only file object returns

| Option | Fault |
|---|---|
| Pin the version at `open` | A later read misses an acknowledged write |
| Read the latest version each time | h5py's many small reads mix two saves |
| The mount's guess of which reads form a copy | It is a guess, and Python can raise instead |
| **Check each read, and raise `ConflictError` once the contents differ** | A round trip for each read; `pin=True` skips it |

## What a writable one does

A commit for each `write` would publish every half-written state. Changes therefore wait in a sparse temporary file, and `flush` commits them
on the contents of the `open`. I wrote a second class whose `flush` did nothing until `close`, for whole replacements. I removed it, because `flush` would have been durable in some modes only.

My first version let a refused `flush` be repeated. That [caused three wrong outcomes](bugs/new-python-write-outcomes.md), since wrappers flush again when they close.

## Smaller decisions

- **The grid's exceptions are no `OSError`.** fsspec's `isdir` and `walk` swallow that class, so an outage would look like an empty directory.
- **A lock also excludes the client's own threads.** A lease belongs to a client, so two threads would both have held it.
- **A forked child forgets inherited objects instead of dropping them.** Their sockets and locks belong to the parent.
- **Targets and aliases became a crate,** so that Python and the commands parse them with the same code.
- **Buffers are copied to `bytes` first.** The stable ABI has no buffer protocol before Python 3.11, and another thread could change a buffer while the GIL is released.
