# Profiles and `recode`

A finished show cost 3.75 bytes for each byte unless every upload named a wide encoding, and a copy through a mount silently reverted to 3-of-10.

## The archive encoding

The profile tries every k and N up to 32 with 64 KiB segments. It keeps those that survive two racks and two liars and stay writable without two racks, and takes the cheapest.

The first version minimized the bytes of the records. A server rounds each record and its leaf hash up to 512 bytes, so that was the wrong measure:

| Encoding | Segment | Records for each byte | Sectors for each byte |
|---|---|---|---|
| 3-of-10 | 4 KiB | 3.67 | 3.75 |
| 24-of-32 | 4 KiB | 2.60 | 4.00 |
| 26-of-32, the first choice | 64 KiB | 1.31 | 1.50 |
| **23-of-29** | 64 KiB | 1.33 | 1.36 |

By records, the warning for a costly encoding would also have missed 24-of-32, the case that asked for it. Segments of 1 MiB would reach 1.25, but a 4 KiB edit then moves 1.8 MB.

Files under 1 MiB keep the default, since one segment of 23-of-29 takes 87 KiB and each share has a fixed cost.

## A directory's profile

It is bit 13 of the directory's stored mode, and a new subdirectory copies it. Looking it up in the ancestors would cost a round trip for each level, and a move would change it.
A creation has already read its directory, so the profile costs no request.

`put`, `cp`, Python and HTTP with a length know the size before the creation; `put` reads 1 MiB of a pipe first. A mount does not know it:

| Option | Problem |
|---|---|
| The default encoding | `cp` on a mount, the usual way to fill a directory, would ignore the profile |
| Replace the file at its close | Its inode number changes, and large files are written twice |
| Delay the creation until 1 MiB is written | Other machines would not see a created file, and `O_EXCL` needs the entry |
| **Count it as large** | A small file takes about 100 KiB |

## `recode`

A file's encoding is fixed, so converting it means a copy. One transaction replaces the entry on `Precondition::Version` and redirects the links. Of that and a concurrent save only one succeeds, so no save is lost.
A file's encoding shows whether it is finished, so resuming needs no record.

| Question | Rejected | Chosen |
|---|---|---|
| Links | Redirecting them afterwards: a kill between the steps leaves a link with stale bytes, and nothing to find it by | In the same transaction. No file records its links, so the command first walks the user's aliases |
| Retained versions | Leaving them with the old file: the named ones would end with the trash | Each is written in order, as its differences from the previous one |
| Retaining a copied version | The next version's edit: an append retains nothing, and whole replacements have a lower limit | A separate edit of one byte |
| The old file | Deleting it, which frees the space at once. An undiscovered link or capability would break without a way back | The trash |
| A `sync` tag | Dropping it: `sync --delete` then removed a file that someone had edited | A new tag with the same meaning |
| An alias of the file | Rewriting it: a kill between the steps leaves it stale | The file is refused |

[A tester's finds](bugs/new-recode-forgets-the-old-file.md) changed several of these.

## Fault tests

Seeds from 4,000,000,000 on give the simulation 6-of-12 on 12 racks or 23-of-29 on 40, with all its faults and liars.
750 plain seeds and 15 with managers found no fault. Seeds with old disks have not run on these encodings.

On a real grid of 40 racks, `du` showed 264.4 MiB for a tree of 72 MiB before a `recode`, and 95.9 MiB after it. With two of a file's racks killed, reads, appends, creations and `recode` in both directions worked.
