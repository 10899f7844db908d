# 189. A `with` block succeeds with nothing committed

**Found by** a model tester of the connectors, and one of field use.

**Symptom.** `logging` and h5py print a failed `flush` and go on. The block then ended normally, with its data discarded. `sys.exit(0)` or the `close` of a generator inside a block discarded the data too, and the program exited with 0.

**Cause.** A failed `flush` closed the object, and closing a closed file does nothing. `__exit__` discarded silently for every exception.

**Fix.** After a failed commit the object stays open without its changes, and each call repeats the error, up to and including `close`. If an exception that means success discards changes, `__exit__` replaces it: `SystemExit` with a message, or `TruckeeError` for a generator. An fsspec transaction does the same. A finalizer prints the error of its commit, which Python 3.12 and earlier hid. It also leaves the commit to the text wrapper, whose buffer the cycle collector could otherwise drop.

**Options.** Raising from the first `close` of the closed object was the first idea. It misses every foreign wrapper, because `TextIOWrapper.close` returns at once if its buffer is closed. Committing at `sys.exit(0)` would publish half a save when a signal handler exits.

**Cost.** A program that handles a failed `flush` inside `with` gets the error again at the end of the block, as with a local file.

**Tests.** `test_commit_points.py`. `test_refused_flush_is_never_acknowledged_or_applied` expected a silent `close`, and now expects the error.
