# 334. `log` names the writer that the client has stated (open)

**Found by** a model auditor of the journal.

**Symptom.** A modified client can put any name into `truckee log`. `truckee audit` has the verified credential.

**Cause.** The name is a sealed field of the root, which only the file's key signs.

**Options, none built.** The credential could sign the name, but it names a machine or a gateway, and the name is that of a user there. Each root would also grow by a credential and a signature, and take one more signature for each edit.

**Expected failure.** `log_does_not_name_a_writer_that_the_client_has_only_stated`.
