# The wire bytes of a 4 KiB edit

## Problem

An edit took 25.8 kB, of which the ten records are 15.0. The target is 20 kB. These figures count frames in both directions, without TLS.

## Every byte

This is one server's `Propose` for the library's edit, whose metadata is empty and unchanged.

| Part | Whole | Delta | What a delta still has |
|---|---|---|---|
| Frame header and identifier | 13 | 7 | The step from the last proposal's identifier |
| Writer proof, file, epoch and tags | 107 | 0 | |
| Parent root | 270 | 104 | Tree root, encoding and signature |
| Its siblings, which spare the server a disk read | 132 | 132 | All |
| Signed ballot | 89 | 0 | |
| Proposal and its signature | 243 | 128 | Write identifier, change and signature |
| Payload header, proof request and cache lease | 22 | 22 | All |
| Record: a block of 1,376 and a path of 128 | 1,504 | 1,504 | All |
| Total | 2,380 | 1,897 | |

An acceptance has 17 bytes. Two of them add 32 for each hash of the proof that the client lacks. TLS adds 22 to each message. NBD and
the mount change the modification time, which adds 93 bytes of sealed metadata to a delta.

## Changes

`deferred_roots.rs` in the test kit's scenarios makes five edits a second of a 4 MiB file.

| Step | Bytes for an edit |
|---|---|
| Before | 25.8 kB |
| A proof covers only the subtrees that the client lacks | 24.8 kB |
| A request is coded against its connection's previous proposal, and a published root is not repeated | 19.3 kB |

On ten real servers, `truckee bench` at five edits a second for each of eight 32 MiB files counted 19.6 kB, and the sockets' counters 20.0 kB with TLS.
Through NBD a request has 2,012 bytes with TLS, so an edit takes 20.5 kB before proofs, or 20.1 without TLS. That misses the target by the metadata.

## Why this coding

- The reference is one proposal for each connection, so a server holds at most about 3 KiB for it. A client that alternates between files on one
  server sends whole requests. With 600 servers, two files rarely share one.
- Both digests are derived, which saves 64 bytes, without which the target is missed. It costs two hashes at each end, and expanding a delta is 1.7% of a server's profile.
- The first sender expanded each delta and compared it with the request. That was obviously lossless, but it made 120 allocations for an edit and took 3.8% of the client's
  CPU. It now compares the omitted fields, and a test changes each one.
- The change's hash and the tree root could be derived too. They are what the server checks its record and its tree against, so they stay.

The smaller requests save no CPU: the number of packets is the same.
