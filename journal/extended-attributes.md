# Extended attributes

## Problem

Samba stores DOS attributes, creation times and streams in extended attributes. Without them it
[emptied files](bugs/86-samba-overwrite-empties-the-file.md). They need up to 64 KiB, must be encrypted, versioned, repaired and moved with
their file, and must not make an edit or a read larger.

## Where they are stored

Only the last option was built.

| Option | Objection |
|---|---|
| The root's metadata | Each freshness reply would carry up to 64 KiB |
| The directory entry | Not versioned with the file, and a directory's root has no entry |
| A second file | A creation for each file that Samba touches, and no atomic change, restore or deletion |
| A blob beside the share, with its digest in the root | Ten full copies, and a second path through catch-up, moves, scrubbing and retention |
| Segments of the file's own tree, in its last MiB | Chosen. The store, repair and the manager needed no change |

In the simulation, a 4 KiB edit and another client's read of it send 30,756 bytes without attributes, and 30,745 with 64 KiB of them.

The costs: a file with attributes is limited to 4 TiB minus 1 MiB. Any attribute takes a whole segment, which is 15 KB on the
servers by default. A change rewrites all of a file's attributes. It changes the tree, so servers treat it as a write, and it
waits for another client's lease although `chmod` does not. Truncating such a file to 0 [needs the parent's data on W shares](bugs/new-attributes-block-truncation.md).

## Wrong guesses

- "Nothing outside the client needs to know." Three places assumed that the tree is the contents. The segment count in a freshness
  reply would have made a sparse file look dense. `wait_until_stored` skipped any root of size 0. And `ContentId` was the tree
  root, so a colleague's tag would have made an artist's save stale.
- For `ContentId`, the hash of the tree without its last MiB would be exact, but every signer and verifier of a root would need
  another proof. Instead the writer copies the old identity into `content_root`, and clears that at the next change of the contents.

## Names on a mount

The mount supports `user.*` and Samba's `security.NTACL`, and refuses the rest locally. That answers the kernel's query for
`security.capability`, and those of `ls -l` for labels and ACLs, without a round trip or a cache. It also keeps one holder of a write
capability from giving a program file capabilities on other machines.

A trace of the mount showed no such query at all for 1,000 writes, since its files use direct I/O. So it does not negotiate
`FUSE_HANDLE_KILLPRIV_V2`, which would make it responsible for clearing set-ID bits.

## Samba

With Samba 4.17 and `packaging/smb.conf`, 15 suites of `smbtorture` had 94 passing tests on tmpfs. All of them passed on a mount.
`smb2.setinfo` and `smb2.ea` pass nothing on tmpfs with that configuration, so the tests omit them. `smb2.dir` took 207 s on a
busy machine, creating about 25 files a second, so the default run has only its first test.

The configuration turns oplocks and SMB leases off. Linux breaks a file lease only for a local open, so a client would never learn
of another machine's write. Its cost for a real client was not measured.
