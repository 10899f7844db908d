# Another process's lock, write or `fstat` mixed a copy

**Found by.** A model tester that reviewed the page cache.

**Symptom.** A `sendfile` copy that spanned another machine's save was cut or mixed in 15 of 15 cases, once another local process had locked, written or asked for the size. Only `close` reported it.

**Cause.** Both processes share one inode's pages. The call replaced them, and its process refilled the cache under the copy.

**Fix.** Pages that another process has read are revoked instead. See [mount-page-invariants](../mount-page-invariants.md).

**Options.** A copy still mixes, as on ext4, if the call comes from its own process or a descendant, or if its process can write the file or has locked it: a correct program that locks and then reads its mapping sends the same requests. It also does if it has found all its pages cached; see [213](213-lock-revokes-its-own-pages.md).

**Cost.** Both processes get `ESTALE` from `sendfile`, and `SIGBUS` from mappings, until they open the file again.

**Test.** `copy_fails_if_another_user_of_its_pages_takes_a_lock` and `lock_file_revokes_pages_that_only_another_process_has_read`.
