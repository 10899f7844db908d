# 277. A stopping HTTP gateway removed its successor's token file

**Found by** a model tester of the connectors, as a variant of [bug 149](149-stop-unmounts-successor.md).

**Symptom.** After a restart with a request in progress, the token file was missing, so no tool could use an alias.

**Cause.** The old gateway frees its port first, and removed the file by its path at its exit, up to 10 s later.

**Fix.** It removes the file at the signal, before it frees the port.

**Cost.** None.

**Test.** `stopping_gateway_leaves_the_token_of_its_successor`.
