# The access log

Content-security reviews ask who read and changed what. Only removals and retained versions named anyone, by the client's own statement.

| Option | Verdict |
|---|---|
| Clients log | They know paths, but the suspect would write the log |
| A line for each request | Not built. By estimate, 3,000 requests a second on a server are 60 GB a day |
| Counters for each caller, file and kind, written each minute | Chosen |
| Servers send logs to a manager | Not built. Copying files needs no protocol, and a directory for each source stops a liar from posing as several servers |

The counters wrap the request handler, so servers and site caches share them and the connection code has no hook. A pending
response pays one more allocation. A request reads no clock: the writer thread stamps the table. The table is preallocated, so
that a rehash cannot stall the event loop.

`examples/request_cost.rs` gives the added time, in three runs of the dev profile on an idle machine:

| Distinct files | ns for each request |
|---|---|
| 100 | 303, 299, 302 |
| 20,000 | 532, 606, 540 |
| A new one each time, faster than the thread writes | 519, 531, 507 |

I had guessed 100 ns. It is not profiled; SipHash, the lock and the allocation are the candidates. A whole server's rate with and without
`access_log_size = 0` was not compared.

Three kinds avoid wrong attributions. A takeover repeats another writer's body, a committer writes other clients' directory changes
(`submit`), and a cached read transfers nothing (`stat`).

The first end-to-end test of `denied` found no line: a reader of history is refused at its request for hashes, which was not logged.
That request and a writer's promise are now logged when they are refused.

## Sharing a disk with the store

The default directory is usually on the data disk. The first version wrote until `ENOSPC`, so it could take the headroom that a full
store needs for deletions, and then left an empty file each minute. It now stops at 256 MiB of free space, and counts what it drops.
Deleting old lines to continue would let anyone who fills the disk erase the history.
