# 194. An exclusive creation or a Samba lock has several winners

**Found by** a model tester of the connectors.

**Symptom.** `pipe_file(mode="create")` had several winners for 29 of 150 names. Two gateways both renamed a file to one name without replacement, in 52 of 120 races. Both also granted an exclusive lock through read-only handles.

**Cause.** fsspec tests for the name and then opens it in mode `wb`. `smbd` 4.17 calls `stat` and then a plain `rename`, and turns an exclusive lock on a read-only descriptor into a POSIX read lock.

**Fix.** `pipe_file`, `put_file`, `cp_file` and `touch(truncate=False)` open in mode `xb`. **The two Samba cases are open.**

**Options.** The mount receives the same requests from `smbd` as from `mv` and from a reader's lock. Refusing the rename would break two racing saves by rename, and making read locks exclusive would break all readers. Two gateways on one machine were then joined by CTDB 4.17, with `vfs_fileid`, in one run. The second lock was refused with `STATUS_LOCK_NOT_GRANTED`, so [the manual](../../docs/samba.md#several-gateways) describes that setup. It needs each site's addresses and a cluster lock, so the packaged configuration cannot have it. Both renames still applied in 14 of 20 races.

Samba 4.22.6 from `bookworm-backports` fails both tests in the same way. It has `RENAME_NOREPLACE`, but passes it only when it creates a directory: a client's rename has no flags (`smb2_reply.c`), and `map_posix_lock_type` still downgrades the lock.

**Cost.** None.

**Tests.** `test_exclusive_creation_does_not_rely_on_its_check`. Expected failures in `mount/samba.rs`: `exclusive_lock_through_a_read_only_handle_excludes_another_gateway` and `rename_without_replacement_keeps_a_file_of_another_machine`.
