# 192. A removal empties a linked directory, or selects another name

**Found by** a model tester of the connectors, and one of field use.

**Symptom.** `fs.rm("work/*", recursive=True)` and a deletion over SMB sent the files of a linked directory to the trash. `fs.rm("take[1]")` removed `take1`.

**Cause.** fsspec's walk enters every entry of the type `directory`, and treats every name with brackets as a pattern. `smbd` shows a symbolic link to a directory as a directory.

**Fix.** `rm` and `mv` expand their patterns with a listing in which a link has the type `link`, and a recursive `rm` calls `remove_tree` on each topmost match. `expand_path` escapes the leading names that exist, which also corrects `cat`, `copy` and `get`. The packaged Samba configuration has `follow symlinks = no`.

**Options.** Hiding links from every walk would make `copy` and `get` omit their contents silently, so reading calls still enter them. An SMB client deletes a tree by itself, entry by entry, so the server cannot tell that from deleting a linked file on purpose.

**Cost.** SMB clients no longer see links, and cannot delete a directory that has one.

**Tests.** `test_fsspec_guards.py`: `test_removal_enters_no_link`, `test_move_enters_no_link` and `test_existing_name_is_no_pattern`. `mount/samba.rs`: `recursive_deletion_enters_no_linked_directory`.
