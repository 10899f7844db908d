# Asynchronous calls on a mount

## The problem

Removing `FUSE_ASYNC_DIO` fixed [bug 76](bugs/76-asynchronous-calls-are-reordered.md), but `io_submit` then waits for each call. Could the mount keep the capability, and order the requests itself?

## What Linux guarantees

These are from `fs/fuse/file.c` of Linux 6, and the last two were also seen on 7.3.

- A request does not say whether its call is asynchronous, how long that is, or whether it is the last.
- With the capability, `fuse_direct_IO` queues all requests in the background. Unless the write extends the file, the inode is unlocked before any reply.
- A failed request does not stop the later ones.
- With or without the capability, a read at or past the cached size sends no request, and a failed write past it is [followed by a truncation](bugs/new-failed-asynchronous-write-empties-file.md).

## The trial

The commit "Try ordered asynchronous calls, larger requests and a delayed grant" has it. One thread reads all requests, so that they arrive in the kernel's order.
A request waits for the reply to the one of its thread and descriptor that ends at its offset. All three tests of asynchronous calls passed.

fio made 4 KiB calls for 3 s on a 64 MiB file, with `O_DIRECT` and `O_SYNC`, alternately on two mounts of one optimized debug build. Ten servers had their stores on tmpfs.
Other builds kept the load between 40 and 75 on 32 cores, so compare only the runs at one position. These are calls a second:

| Job | Without the capability | Ordered in the mount |
|---|---|---|
| libaio, depth 32, random reads | 1,234; 1,193; 812 | 16,558; 7,143; 4,493 |
| libaio, depth 32, random writes | 697; 367; 270 | 8,502; 3,211; 2,408 |
| io_uring, depth 32, random reads | 1,906; 672; 957 | 15,255; 5,050; 5,718 |
| io_uring, depth 32, random writes | 557; 283; 253 | 3,793; 2,483; 2,082 |
| libaio, depth 32, sequential reads | 1,483; 930; 841 | 1,905; 1,109; 1,500 |
| 32 threads, random reads | 7,417; 5,085; 6,379 | 8,908; 4,824; 5,791 |
| 32 threads, random writes | 4,723; 2,578; 2,358 | 4,318; 2,224; 2,284 |

## Why it was not kept

Order is not enough. Another mount held a lock for 1.5 s, with a busy timeout of 1 s. A 4 MiB write then failed with `EBUSY`, and its last 3 MiB were stored.
Without the capability nothing was. A request could inherit its predecessor's failure, but one that arrives after that reply equals a new call.

By argument, the mount would also lose its two proofs that a call has ended: another request of its thread, and the inode's lock. They end a batch, and let a
[barrier](mount-barriers.md) give the latest version without `EINTR`. Since no request is marked, synchronous programs would lose them too. Only a timeout could replace them, and that is a guess.

So random asynchronous calls are 5 to 13 times slower than they could be. A program gets most of that back with threads, as QEMU does with `aio=threads`.

## Larger requests

A call that fits one request cannot tear. The same commit asked for requests of 8 MiB. A 4 MiB append still made four versions, because `fs.fuse.max_pages_limit` is 256 by default.
That setting is system-wide, so the mount must not change it, and a run with a higher one was not made on the shared test machine. It would only move the limit, to fuser's maximum.
The belief that the mount must learn the granted limit was wrong, and it [now asks for 16 MiB](bugs/new-split-appends.md).
