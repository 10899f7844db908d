# A repeated `cp -r` writes through a copied symbolic link

Found by a model tester (access).

**Symptom.** A writer on the grid made `inbox` a symbolic link for one run and a directory for the next, and so overwrote files outside the destination.

**Cause.** Links were replaced only below the top, although the top's name also comes from the source.

**Fix.** `Slot::join_local` builds every path that has a name from the source, and replaces a link there. `sync` refuses a destination whose path has a link that its records show as a copy.

**Options.** A link that the user names as the destination of `cp` is still followed, as in GNU cp: nothing tells it from their own.

**Cost.** None.

**Tests.** `copied_symbolic_link_redirects_no_later_copy`.
