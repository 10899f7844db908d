# Commands reported the wrong outcome

| Symptom | Cause | Fix |
|---|---|---|
| With one full disk and five servers down, a large `write` exited with 1 and "no space", so a script that retries on 4 gave up | Any full disk among an upload's failures decided its error | Full disks are the cause only if they would complete the quorum |
| Managed seed 113000085: an upload to a deleted file failed with "no space" after 8.4 s | Refills ran to their deadline, and their timeouts replaced the refusals that pointed to the deletion (inferred) | A known deletion ends the refills and is checked first |
| `get`, `cp` and `salvage` to a closed `/dev/stdout` exited with 0 | Rust's runtime opens `/dev/null` on a closed standard stream | A link to one of the process's own closed streams fails, `/dev/stderr` included |
| `ls`, `stat`, `cap` and other queries exited with 0 under `>&-` | The same | `print_line` fails. A change that is applied still exits with 0 |
| `mkdir -p` and `cp -r EMPTY/.` accepted a file's capability, a deleted directory or a link to one | Opening a directory does not read it, and neither command had anything to change | Both read the directory |
| `cp -r` silently dropped owners, ACLs, extended attributes, hard links, links and set-ID bits | It never looked at them | One warning for each kind, with a count and an example |

**Rejected.** Leaving an unconnected socket on a closed descriptor, as for standard input, is one line, but every message and log line would then be a failed write.
A nonzero exit code for `cp`'s warnings would break scripts whose copies have all their data. A warning for each file would bury errors.

**Cost.** One `listxattr` for each uploaded entry, and one directory read for a `mkdir -p` that creates nothing.

**Test.** `upload_errors` and `two_full_disks_refuse_no_write` in the testkit, and four tests in `command_results.rs`.
The directed test of a deletion also passes without the fix, so only the seed has reached that timing, and a seed drifts as messages change.
