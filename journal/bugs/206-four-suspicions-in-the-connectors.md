# 206. Four suspicions in the connectors

**Found by** a model tester of the connectors, and one of field use.

**Symptom.** All four were real. A text file that was open at the end of an fsspec transaction was committed empty. A thread wrote under another thread's lock. Python ignored `TRUCKEE_TRASH_RETENTION`. Later output overwrote `get f /dev/stdout`.

**Cause.** The text was still in its wrapper. The lease belongs to the whole client. The package never read the variable. `get` opened the descriptor's file again, and so left the shell's offset unchanged.

**Fix.** The transaction closes the wrappers of `fs.open` first. Any other file that is still open becomes an ordinary one, so its `close` commits the rest, as on a local disk. A write raises `LockedError` while another thread holds a lock on its file. The client reads the variable, and refuses a malformed value. `get` duplicates its own descriptor of a regular file.

**Options.** Refusing a transaction with an open file would break `fs.open(path, "wb").write(data)`. Exempting the `File` that took the lock would keep worker pools running, but threads usually share one, and the manual promises their exclusion.

**Cost.** A program that locks a file and writes it from a worker thread must lock in that thread, or lock a separate lock file.

**Tests.** `test_transaction_commits_the_text_of_an_open_file`, `test_lock_refuses_writes_of_other_threads`, `test_retention_comes_from_the_environment` and `later_output_to_a_descriptor_follows_the_download`.
