# 397. An unclosed Python file object silently committed nothing at the exit

**Found by** a model tester of the clients. One of its cases was a regression from the fix of bug 357.

**Symptom.** A script with an unclosed global file object exited with 0, and the file kept its old contents. It took a `logging.Formatter` subclass, an annotation `Optional[OwnClass]`, a `ContextVar` or a hook.

**Cause.** Those keep the script's globals alive until the interpreter clears the modules. The finalizer then found the globals of the package, `os` and `contextlib` set to `None`, and its error had no `stderr` left.

**Fix.** An `atexit` handler adds a module to the end of `sys.modules`. The interpreter clears that one first, after all handlers and its own garbage collection. The finalizer of its one global closes each surviving file, after the wrappers that refer to it.
It skips the files of daemon threads. It reports a file that has a reference which the collector cannot see, as from h5py, since that may be incomplete.

**Options.** Closing in the `atexit` handler would fail the writes of later handlers and finalizers. Flushing there would publish an archive without its trailer.
Keeping the needed modules from being cleared does not help, since `builtins` is cleared before the last collection.

**What remains.** A file that a daemon thread has opened, or that is first opened by an `atexit` handler which was registered before the import, still depends on its own finalizer.
The order of the shutdown is CPython's, and was tested on 3.10, 3.11 and 3.14. On 3.14 the collector can break an unclosed `GzipFile` before it writes its trailer, as it does around a local file.

**Cost.** The exit searches the heap a few times for each file that survives the collection.

**Tests.** `test_unclosed_file_commits_if_it_outlives_the_modules` and the three `test_exit_*` in `test_finalizers.py`.
