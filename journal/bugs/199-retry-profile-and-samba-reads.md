# 199. `--retry` fails on a new name, Python ignores the archive profile, and Samba reads fail beside a writer

**Found by** a model tester of the connectors.

**Symptom.** `put --retry` and `?retry=true` reported a conflict if another client created the name during the upload. Appended and early flushed Python files got the default encoding in an archive directory. An SMB read got `FILE_LOCK_CONFLICT` while another machine wrote the file without a lock.

**Cause.** The creation always required a free name. Python took the first commit's size as final. `smbd` tests each read with `F_GETLK`, for which every exclusive lease is a lock.

**Fix.** A retry replaces the rival's file, which goes to the trash. Python passes a size only at `close`, or from `create_file` if it is above 0. `F_GETLK` for a read lock ignores an exclusive lease whose [purpose](374-append-queues-behind-a-python-lock.md) is not a lock. A lock under such a lease is published before it returns.

**Options.** The upload is encrypted for the new file, so it cannot become a version of the winner's. `strict locking = no` would end the mandatory locks that Windows programs expect. Reporting only leases with locked ranges would hide the locks of Python, NBD and the library, which publish none, and a mount's lock until its next renewal. Samba 4.22.6 fails the test in the same way: `brl_locktest` still calls `F_GETLK` for each read.

**Cost.** After an unlock by a program that keeps the file open and written, an SMB read can still fail until the next renewal, for 2 s.

**Tests.** `retrying_upload_replaces_a_name_that_was_created_meanwhile`, `only_an_unconditional_retry_replaces_a_name_that_was_created_during_its_upload` and `test_file_of_unknown_size_gets_the_archive_encoding`. Also `read_succeeds_while_another_machine_writes_without_a_lock` in `mount/samba.rs`.
