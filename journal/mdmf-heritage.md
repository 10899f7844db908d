# What Truckee takes from Tahoe-LAFS's MDMF

Tahoe-LAFS's Medium Distributed Mutable File already edits part of an encrypted, erasure-coded file on untrusted
servers. We read `docs/specifications/mutable.rst`, the share layout in `src/allmydata/mutable/layout.py` and the update
path in `publish.py`, and asked of each part whether it suits a 4 KiB edit of a 60 GB file while servers fail. Truckee
shares no code with Tahoe-LAFS and cannot read its shares.

## Kept

| Idea | Why |
|---|---|
| Write, read and verify capabilities, each derived offline from the one before | Sharing needs no account service, and checking needs no key |
| Encryption and erasure coding on the client, 3-of-10 by default | Servers hold nothing readable, and any three shares give the data |
| Independent segments, with a new salt for each write of one | Tahoe's earlier format had one IV for the file, which is why it could not grow into MDMF |
| A hash tree under a signed sequence number and encoding | A reader verifies a range without fetching the rest |
| A different server order for each file | Lookup needs no metadata server |
| Directories as files of capabilities, with the write capabilities under a writer-only key | Read-only access extends to descendants without help from servers |

## Changed in the format

**The order of the two trees.** MDMF hashes each share's blocks into a tree, then hashes the N roots of those trees. A
new root needs hashes from all N trees, and each tree lives only with its share, so an edit depends on every share's
server. We hash the N blocks of a segment first, and build one tree over the segments, which every share stores. Any
server can supply an edit's proof, and two servers find their differences by comparing subtrees. The price is a path of
128 bytes beside each block.

**The cost of an edit.** MDMF's update fetches each share's complete block hash tree, rebuilds it and writes it back.
The tree lies after the data, so its offset also depends on the file's size. Our tree has a fixed height and a constant
hash for holes. An edit needs 30 sibling hashes at any size, and extending a file writes no blocks.

**Segment size.** MDMF's 128 KiB makes a 4 KiB edit read and rewrite 32 times its size. Our default is 4 KiB, so an
aligned edit reads no old data. Records take 3.67 times the plaintext instead of about 3.33, so a file may choose up to
1 MiB.

**Keys.** An MDMF share carries a 2048-bit RSA public key and the encrypted private key, about 1.5 KB, and a writer must
fetch both. An Ed25519 key derives from the 32-byte secret in the write capability, and its public half is the file id.

**Encryption.** MDMF uses AES in counter mode and stores the salt in front of every block. We use AES-GCM, bind the
segment index into the key, and erasure-code the salt with the ciphertext. A wrong read key gives an error instead of
wrong plaintext.

**Write authorization.** A Tahoe server stores a secret *write enabler*, specific to that server, and does not interpret
the share. A moved share needs a new enabler, and the specification notes that a repairer without one cannot write to
existing shares. Our servers check signatures and hashes, so they can rebuild or move a share with no secret. The price
is that they must implement the format.

## Changed in the protocol

**Concurrent writers.** Tahoe tells applications not to write concurrently. It detects collisions with a test-and-set
on each server, and its specification warns that a collision can lose one writer's change silently, or the whole file
when too many versions compete. We decide each version with Paxos: one writer wins and the others get a conflict.

**Interrupted writes.** MDMF overwrites shares in place. Our servers log a proposal beside the old data, and the writer
signs the root only after a write quorum holds the proposal. A writer that dies leaves the previous version intact. An
edit costs a second round trip for this.

**Freshness.** In Tahoe, k servers with an old version can roll a reader back. Our read and write quorums overlap in
more than f servers. We give up availability for that: a read fails without a read quorum, even if k shares answer.

**Errors.** Tahoe's error for a collision does not say whether the write was applied. A write id in each root lets us
report conflict, unavailable and indeterminate separately, and resolve the last one later.

**Placement.** The specification's writer assigns shares along the permuted server list, with no notion of a rack. Our
placement is signed, follows the racks of a signed roster, and is refused if two racks could lose an acknowledged write.

## Left out

Leases: a file exists until a signed version deletes it. Insertion in the middle of a file and branching histories,
which the specification sketches for an unimplemented format, LDMF: our versions form one chain.
