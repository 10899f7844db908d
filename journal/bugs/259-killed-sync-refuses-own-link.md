# After a kill, `sync` refused its own link

Found by a model tester (backup), in the fix of bug 158.

**Symptom.** A killed run had displaced a link's owner. Every later run refused the link, and so deleted nothing.

**Cause.** A link counted as someone else's if its owner was neither in the destination nor displaced by this run.

**Fix.** It is also accepted if its file has the mark of a bulk command. From feature level 1 on, the files of a removed directory have that too.

**Cost.** None; the status was already read.

**Test.** `link_whose_owner_an_earlier_sync_has_displaced_is_not_refused`.
