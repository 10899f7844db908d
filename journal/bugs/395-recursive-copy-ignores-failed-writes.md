# 395. fsspec's recursive `copy` ignored a destination that it could not write

**Found by** a model tester of the clients.

**Symptom.** The destination had a link to a removed directory or a purged file. `copy` returned normally, and those copies did not exist.

**Cause.** A recursive copy of the base class ignores every `FileNotFoundError`, for sources that have vanished. A removed destination raises the same error.

**Fix.** The base class always raises, and `cp_file` skips only a source that it cannot open.

**Options.** Raising for a missing source too would fail the copy of any tree with a dangling link.

**Cost.** None.

**Tests.** `test_recursive_copy_fails_if_its_destination_is_removed` and `test_recursive_copy_skips_a_missing_source`.
