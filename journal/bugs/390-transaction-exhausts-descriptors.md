# 390. An fsspec transaction fails at about 1,000 files (open)

**Found by** a model tester of the clients. No fix was built.

**Symptom.** Under a limit of 1,024 descriptors, the 999th file of a transaction raises "Too many open files", as a `ValueError` if it is the alias that cannot be read. Nothing is committed.

**Cause.** Each deferred file keeps its own unnamed temporary file open.

**Options.** Keeping small files in memory needs a limit, and does not help large ones. Named temporary files would leave plain text behind after a kill.
One temporary file for the transaction is the one to try: `Overlay` would have to give up its file at the `close`, and keep its holes.

**Expected failure.** `test_transaction_has_more_files_than_descriptors`.
