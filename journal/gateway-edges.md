# HTTP edge cases and the modes of transferred files

## Early responses

Python's `http.client` sends its whole body before it reads. With a stale `If-Match` it got 412 for 1 MiB, which fits the
socket buffers, and `EPIPE` for 16 MiB.

| Option | Result |
|---|---|
| Read the body in the handler before answering | It sends `100 Continue` for a refused request, makes curl upload all of it, and misses hyper's own 400 and the 503 at the connection limit |
| Linger for a fixed few seconds | A 60 GB upload takes longer |
| **Answer, shut down the output, and discard input while it keeps arriving** | Chosen. One place covers every response |

## What the libraries accept

I assumed that hyper refuses transfer codings that it does not implement. It checks only that the last one is `chunked`.
The `headers` crate joins two `If-None-Match: *` lines into a list of tags that matches nothing, so a create-only PUT
overwrote the file with 204; an unquoted tag did the same. A PUT with neither a length nor a coding has an empty body by
RFC 9112, and emptied the file. It now gets 411, but only where it would replace contents, because `curl -X PUT URL` is a
common way to create an empty file.

## Holding a name until the commit

After `mv f f.bak` during an upload, a PUT with `If-Match` overwrote the backup. Uploading a new file and swapping the entry
would fix that, but changes the file's capability and breaks its links. So the edit stays in place and the directory locks
the entry around the commit. That costs two directory versions on top of the file's one, which would triple the commits of a
small edit. An unconditional small PATCH and `write` therefore skip it. Each locked commit is conditional on a version,
so one gateway's own concurrent PUTs would fail one another; they take turns for each file.

## Modes

`put` stored 0644 for every file, and `get` created 0666 less the umask, so a private key became public on its way through
the grid. Two stricter rules were rejected:

- Copying the mode exactly. With read-only modes now enforced, a second `put` or `get` of a 0444 file would fail, and the
  command line has no `chmod`. Both add `u+rw`; `cp` is the exact copy.
- Narrowing a grid file when `put` replaces it from a private source. I built this and removed it: `mktemp` and large
  here-documents give 0600 files, so an ordinary script would have locked colleagues out of a shared file.

## A `put` without a target

No directory can record an intent for such a file. Servers discard it by themselves until its first commit. After that the
command deletes it on any failure. The likeliest failure is an outage during the commit, when the deletion fails too, so the
capability is saved locally and the next such command repeats the deletion. Saving it before every commit would also cover
SIGKILL, but a record that outlived a successful `put` would delete a file whose capability the user has. A leak in that
short window is better than that loss.
