# 195. The documented ways to learn an unknown outcome give the wrong one, or none

**Found by** a model tester of the connectors, and one of histories.

**Symptom.** An interrupted Python append applied after a read had shown it absent. A listing lacked an indeterminate rename that applied seconds later. An HTTP creation in a busy directory got a 504 with nothing to resolve. `mkdir(parents=True)` raised `UnavailableError` after creating directories.

**Cause.** Dropping a future does not cancel its write, and a read decides nothing. A forwarded change and a transaction had no identifier, so both ended as `Error::Incomplete`.

**Fix.** Those two now end as `Error::Undecided`, with a `PendingChange`: the request's identifier, or the secret of the decision record, sealed for the directory's writers. `Directory::resolve_change` commits a rejecting receipt or aborts the transaction, unless it is already decided. `truckee resolve`, `?resolve=` and `Path.resolve_write` accept it. Python finishes an interrupted change in the background. It waits for that, and resolves an indeterminate change of a directory, before its next use of that file or directory. `mkdir`, `mv`, `rm` and transactions raise `IndeterminateError` after an applied step.

**Options.** Only the transaction's identifier would be shorter, but nothing leads from it to the record once the intents are applied. Calling `settle_writes` before the next read misses a change that has not reached the writer's queue yet. Settling before any call of the client would let one unwritable directory stop them all.

**Cost.** After an indeterminate change, that client's lookups in the directory need a write quorum once. A forwarded change can be resolved for 4,096 versions of its directory. No wire or stored format changes.

**Tests.** `outcomes.rs` of the directory crate: `undecided_move_can_be_resolved` and `forwarded_change_can_be_resolved`. `test_write_outcomes.py`: the last three tests.
