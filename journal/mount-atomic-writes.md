# Rewrites, large writes and `sync`

## The problem

Killing a 0.1 mount during one 64 MiB `write` left 9 MiB of new bytes, with the old ones either gone (`O_TRUNC`) or behind
them. The background commit cut wherever its timer or threshold fell.

## Where a 60 GB rewrite waits

| Option | For | Against |
|---|---|---|
| A staging on the servers | The upload overlaps the writing | A staging cannot be read, so the writer could neither read its data nor patch a header. It ends with a server's restart, and the data would exist nowhere else |
| A temporary file in the grid | Needs no local disk | Segments are encrypted with their file's key, so it costs two uploads and a download, and twice the space |
| A sparse local file | Readable, survives outages, and can feed the recovery directory | Needs local space, and `close` does the whole upload |

The local file won, on paper; the others were not built. A 1 GiB rewrite peaked at 187 MiB of memory, and 60 GB of data was
not run. A version has at most 2,048 changes, which a sparse image exceeds, so the client now folds the holes into the staged
subtrees. A test rewrites a 60 GB sparse file with 2,990 ranges as one version.

## Finding the end of a call

The kernel splits a `write` and marks no request as the last. With a 1 MiB limit, `dd bs=1M` looks exactly like one endless call,
and holding it back would send every copy through the local disk. The limit is therefore 255 pages and 1 byte: that fits the
kernel's 256 pages at any alignment, so all requests but the last have exactly this size, and almost no call is a multiple of it.
A 1 MiB write costs a second request.

That missed `writev`, whose requests end after 256 buffers of any size: the independent check tore 8 of 12 appended records. So the mount also
reads the call's length from `/proc/PID/syscall`, and the buffer lengths from `/proc/PID/mem`. It does so for each append and `O_SYNC` write,
and otherwise only when a descriptor's request length changes. Where ptrace rules forbid that, the odd limit still covers `write`, and
an `O_SYNC` write commits each request, because durability matters more.

## A lease for appends of unknown length: rejected

A split `writev` of unknown length can still be torn by another mount's append. A prototype took the exclusive lease for each
append request that might continue, committed before replying, and released the lease when the thread's counters changed, at
another call's append, or after 1 s. That kept a record of 25,600 + 512 bytes contiguous, which is otherwise torn at byte 25,600.
But a whole append of 256 bytes or more looks the same whenever the counters do not give its length, so it takes the lease too.
The table shows another mount's 100-byte appends, competing with such 300-byte appends. Each cell is one simulation with a 20 ms
round trip. In the last two rows the competitors append continuously for 30 s, and that mount sleeps 200 ms between calls.

| Competitors | No lease | Lease | Lease, with a 400 ms backoff after each second |
|---|---|---|---|
| One, partitioned just after its append | Succeeds in 0.15 s | `EBUSY` twice, succeeds after 12 s | The same |
| One | 75 appends, at most 1.8 s each | 1 append, in 31 s | 4 appends, at most 9.8 s each |
| Four | 47 appends, at most 5.7 s each | 1 append, and `EBUSY` twice | 5 appends, at most 23 s each |

The mount cannot enforce the 1 s bound: an unreachable holder's lease lasts for `LEASE_LIFETIME`, 12 s, while an append fails after
`WRITE_LEASE_TIMEOUT`, 5 s. Waiters also poll without a queue, so a bound on each lease does not bound their wait. A safe version
probably needs a short lease lifetime and a queue of waiters on the servers. That protocol change was not built.

## The first `close`

"Invisible until the first `close`" does not protect `cat new > file`: the shell closes the descriptor right after `dup2`, which
would publish an empty file. A child that inherits the descriptor closes it at `exec`, too. Waiting for the kernel's release
instead would make no `close` durable, since the release is asynchronous. So a `close` counts if its process has truncated or
written, unless nothing is written yet and it still has a duplicate. A shell that writes and then redirects again, as in
`{ echo a; echo b >&2; } > file`, does end the rewrite. Deferring that too would let a successful `close` lose data.

## `syncfs`

In Linux 6.12, `fuse_sync_fs` in `fs/fuse/inode.c` returns 0 without a request unless `fc->sync_fs` is set, and only
`fs/fuse/virtio_fs.c` sets it. According to fuser's documentation, protocol 7.47 adds `FUSE_HAS_SYNCFS` for privileged mounts. The
mount asks for it, but the 7.3 test kernel does not offer it, so that path has not run.

| Option | Result |
|---|---|
| Keep a dirty mapped page, and delay its write-back until the buffers are committed | `syncfs` does not wait for it: it returned 0 at once with such a page while the mount was stopped by SIGSTOP |
| Commit every write in its call | Two synced rounds for each `write` of every program |
| A local journal | Survives the process but not the machine, and other clients would not see the data |
| Commit when the `sync` command opens its operand | Chosen. It makes `sync -f PATH` durable, but not a bare `sync` or another program's `syncfs` |

## `O_TRUNC` of an empty file

It takes no lease, so that a lock file can be opened while another mount locks it. It therefore started no rewrite either, and a killed
saver left a prefix. Now the descriptor's first change, which takes the lease anyway, starts the rewrite. An earlier acknowledgement
cancels that, so a shell's `cmd > log`, which closes the original descriptor, stays visible while it is written. Appends never start one.
