# What `sync`, a restore and `recode` may displace

These commands replaced and removed files with the rules of `mv` and `rm`. Those rules assume that a user has chosen the file. [Bug 155](bugs/155-bulk-commands-displace-files-in-use.md) shows what they do to an open database.

## Excluding lock holders

| Option | Result |
|---|---|
| Check for an exclusive lease | It passes SQLite, which holds shared locks, and every directory |
| Hold the exclusive lease over the transaction | Taking it commits a version while a server is down, which fails the version condition of `recode` in every attempt. Holding it during the copy blocks writers for hours |
| **Write the "replaced" mark without an exemption from leases** | The servers refuse it under any lease, in the step that decides. A later lock finds the mark |

A lock on a file that `mv` has replaced must succeed, since lock-file protocols rely on that. So the mark needs a second kind. Metadata has no room for another byte, and a new suffix would need a feature level.
The kind is therefore a constant in the high bits of the transaction's ID. Release 0.3.0 reads it as an ordinary mark.

## Files without a lock of their own

| Option | Result |
|---|---|
| Check only the displaced file | A restore trashes or reverts `db-wal` |
| Change nothing in a directory with a lease | One exported disk image stops the backup of everything beside it |
| **Remove nothing there, and change no name that extends the leased one** | It covers journals that are named after their database. An update of an unrelated name, such as `data.mdb` beside `lock.mdb`, still happens |

A directory was at first checked only before its transaction, to spare a write for each file. That left a race, so the transaction now [marks them all](bugs/155-bulk-commands-displace-files-in-use.md#a-lock-or-a-save-just-after-the-check).
