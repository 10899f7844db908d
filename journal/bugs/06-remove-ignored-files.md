# `admin remove` ignored unopenable files and first uploads

**Found by.** The model testers `operator` and `admitted`.

**Symptom.** Without `--force`, `remove` revoked the servers of a file that salvage could still read, or of a running `put` of a
new file.

**Cause.** The scan dropped the entries under a revoked signer and only counted them, and it passed on no file without a version.

**Fix.** The inventory builds a file from such entries, so its servers keep their assigned shares and `remove` refuses. A server
lists a share without a version as non-empty while a connected client uploads to it, and `remove` refuses for that too.

**What failed.** Counting every file without a version would block `remove` for an hour after any killed command.

**Cost.** None. A new file whose upload has not begun is still not counted; nothing of it is acknowledged.

**Test.** `unopenable_file_needs_its_servers_until_a_second_revocation_restores_it` and `first_upload_needs_its_servers` in
`admin.rs`.
