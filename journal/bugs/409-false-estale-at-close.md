# 409. `close` failed with a false `ESTALE` after a refused read

**Found by** a model reviewer, as a regression from the fix of [bug 339](339-large-read-of-shown-size-is-short.md).

**Symptom.** After a read whose error Linux may have hidden, `close` failed although a later read had succeeded, or although it had committed the descriptor's writes. The `close` of each duplicate failed too.

**Cause.** Only a read within a pass cleared the error, and every `close` reported it.

**Fix.** Each successful `read` clears it. Only the first `close` of a read-only descriptor reports it.

**Cost.** A program that ignores the short count gets no error if its descriptor can write, or if it or a child has closed a duplicate since.

**Test.** `hidden_error_fails_only_one_close_of_a_read_only_descriptor`.
