# Restores changed what is scratch, and removed scratch files

| Symptom | Cause | Fix |
|---|---|---|
| `snapshot restore` recreated a purged file as scratch, so later snapshots lacked it | The new file followed its directory, which was scratch or had been replaced by a scratch one | A recreated file or directory inherits nothing |
| It accepted a scratch file with equal bytes, or any scratch directory, as the copy of an interrupted restore | The check compared only the type and the bytes | It also compares that flag |
| `sync --snapshot s --delete X X` moved live scratch files to the trash, and deleted their copies in a local destination | A snapshot's listing omits them, which `--delete` took for their absence | It keeps each name that the snapshot's directory has |
| Both commands removed scratch data that was created or renamed after the snapshot | The same | Below a directory that is scratch in the snapshot, they remove only entries that are not scratch |
| `sync --delete MOUNT/.snapshots/s/X X` still moved them to the trash | The source is a local path, so nothing showed that its listing is partial | Such a directory has the unlisted extended attribute `user.truckee.partial_listing`, and `--delete` then removes nothing from it |

A flag in the inode number would need no call, but half of all other directories would have it. A test of the destination alone would keep scratch files that a user wants removed, and delete their copies in a backup.

The second and fourth rows came from reading the code behind the others. `cli/tests/mount/snapshot_restores.rs` has the tests.
