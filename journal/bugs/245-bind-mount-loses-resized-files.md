# A bind mount cannot map a resized file once the original is unmounted (open)

**Found by.** A model tester of the mount's latest fixes. Rank 3, a regression of the size probes.

**Symptom.** After `mount --bind` and `umount` of the original mount point, a file that another machine has extended twice gives `SIGBUS` or `ESTALE` at its last page, also through new opens.

**Cause.** A size probe needs the original mount point. Only a successful one clears `unprobed_sizes`, without which `may_zero_pages` refuses the page.

**Options.** Give a new open a new inode while `unprobed_sizes` is set. That was not tried.

**Test.** None.
