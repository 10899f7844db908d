# A read error during a checkpoint left zeros in a copied group

**Found by** a model tester of the store, by reading. It reproduced in the simulated grid.

**Symptom.** One `EIO` while a checkpoint copied a group destroyed that group on the server. Nothing reported it until a read or the next scrubbing pass.

**Cause.** The store takes `EIO` for lost bytes. A checkpoint must finish beside a bad sector, so it wrote zeros, and freed the intact source.

**Fix.** A checkpoint or a replay tries such a read three times, since its verdict is permanent. That also covers the tiles, index pages and history blocks that they read. If a group stays unreadable,
the store reports it once the checkpoint is durable, and the share heals from its peers.

Failing the checkpoint instead would let one bad sector fill the log and stop the server's votes. A crash between the checkpoint and the report leaves the damage to scrubbing, like any rot.

**Cost.** Two more reads of a bad sector.

**Test.** `read_error_during_a_checkpoint_leaves_no_zeros`, with one failed read and with 20 s of them.
