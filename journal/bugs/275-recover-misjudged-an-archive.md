# `admin recover` misjudged an archive whose survivors lacked its version

**Found by** a model tester of the operator's tools.

**Symptom.** Two servers of an 8-of-14 file missed a write, and five others were lost. For a file that only a snapshot had, `admin recover` exited with 0 although nothing could read it.
For a live one it was silent for five minutes, holding the lock of all `admin` commands.

**Cause.** It counted the two lagging shares toward k, so its targets tried a copy that could not finish. It never looked at retained versions, for which a move does not wait.

**Fix.** A recovery does not count a share that is still behind after its wait. After the move, it names a file with fewer than k holders of a retained version, and exits with 1.

**Cost.** One more inspection of each recovered file that has retained versions. If the lagging survivors of an archive could still rebuild their shares, the command must be repeated once they have.

**Test.** `recovery_names_an_archive_whose_survivors_lack_a_version`.
