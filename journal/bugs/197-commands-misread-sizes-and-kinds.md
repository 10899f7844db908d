# 197. `truncate --size +N` shrinks a file, and `get` and `read` return other things than contents

**Found by** a model tester of the connectors, and one of the design.

**Symptom.** `--size +4194304` cut a 16 MiB file to 4 MiB. `get` of a symbolic link wrote the link's text, and `read` printed that or a directory's pages, with exit code 0.

**Cause.** The size parser inherited the sign from `u64::from_str`. Each command checked at most one kind of entry.

**Fix.** `check_size_text` refuses a sign, for every option and configuration key. `get`, `read` and `nbd` call `check_regular_file`, which matches all kinds.

**Options.** A relative size would be a feature. `salvage` still copies out any kind, since it is the last resort for a directory too.

**Cost.** None: the check uses the version that is read.

**Tests.** `files.rs`: `only_a_regular_file_has_contents_and_only_an_absolute_size_applies`.
