# Commands reported the wrong outcome

| Symptom | Cause | Fix |
|---|---|---|
| With one full disk and five servers down, a large `write` exited with 1 and "no space", so a script that retries on 4 gave up | Any full disk among an upload's failures decided its error | Full disks are the cause only if they would complete the quorum |
| Managed seed 113000085: an upload to a deleted file failed with "no space" after 8.4 s | Refills ran to their deadline, and their timeouts replaced the refusals that pointed to the deletion (inferred) | A known deletion ends the refills and is checked first |
| `get`, `cp` and `salvage` to a closed `/dev/stdout` exited with 0 | Rust's runtime opens `/dev/null` on a closed standard stream | A link to one of the process's own closed streams fails, `/dev/stderr` included |
| `ls`, `stat`, `cap` and other queries exited with 0 under `>&-` | The same | `print_line` fails. A change that is applied still exits with 0 |
| `put /dev/stdout TARGET >&-` emptied the target and exited with 0 | The same. Only downloads checked their paths | An unconnected socket stays on each closed stream, so the kernel refuses every path to it, for any argument of any command |
| `mkdir -p` and `cp -r EMPTY/.` accepted a file's capability, a deleted directory or a link to one | Opening a directory does not read it, and neither command had anything to change | Both read the directory |
| `lock break` and `lock list` exited with 0 for a deleted file or directory | Its servers still answer lease requests | Both first read the roots, without waiting for an unfinished write |
| `cp -r` silently dropped owners, ACLs, extended attributes, hard links, links and set-ID bits | It never looked at them | One warning for each kind, with a count and an example |

**Wrong guess.** We first rejected that socket, because every message and log line would be a failed write, and checked the paths of downloads instead.
That missed uploads, and messages and logs already ignored failed writes. The check of the path remains only for its clearer message.

**Rejected.** A nonzero exit code for `cp`'s warnings would break scripts whose copies have all their data. A warning for each file would bury errors.

**Cost.** One `listxattr` for each uploaded entry, and one directory read for a `mkdir -p` that creates nothing.

**Test.** `upload_errors` and `two_full_disks_refuse_no_write` in the testkit, and four tests in `command_results.rs`.
The directed test of a deletion also passes without the fix, so only the seed has reached that timing, and a seed drifts as messages change.
