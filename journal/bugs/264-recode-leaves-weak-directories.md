# `recode` left directories weak and exited with 0

Found by a model tester (backup).

**Symptom.** After a grid had lost racks, `recode -r --profile default` converted the regular files. Their directories still survived no lying server.

**Cause.** It converts only regular files, and said nothing of the others.

**Fix.** It names each directory and symbolic link that is weak although the default is not, and exits with 1. `cp -r` to a new root replaces them.

**Options.** Converting a directory changes its capability, which aliases, mounts and the purge schedule hold. That would be a new feature.

**Cost.** One request for each symbolic link.

**Test.** `recode_names_the_directories_and_symbolic_links_that_stay_weak`.
