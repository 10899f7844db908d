# Some saves retained no version

**Found by.** The documented limits, and a model tester that ran a studio's programs.

**Symptom.** A save that began with `ftruncate` to 0 retained nothing through an `O_APPEND` descriptor or on nearly full servers. After a vim save, `.versions/f` was empty.
A second save through one descriptor retained nothing. Four failed saves evicted the last complete version, and a script's own save the version that it was about to open.

**Cause.** The first two were exemptions, for loggers and for freeing space. vim's old file is in the trash as `f~`, and `.versions` compared only names.
Only a descriptor's first overwrite retained, because a database's transactions look like saves. A list kept four whole replacements.

**Fix.**

- Every truncation retains, or fails. `.versions/NAME` also lists a trashed file whose last checked rename was from `NAME` to a longer name.
- The first overwrite after each acknowledgement retains: 16 times, and then after a pause of 1 s. `SaveLimiter` has that rule for the mount and for Python.
- From feature level 1 on, a list keeps 128 whole replacements beside 16 edited versions. At any level, an edit in place evicts no whole replacement.

## Options for the second save

| Option | Result |
|---|---|
| Retain at every acknowledgement | A reviewer measured 47 kB on the wire for each 4 KiB overwrite, against 22 kB. Every edit also copies its 64 KiB group |
| One retention a second | Not built. Steady edits of a hot range would copy it once a second for good |
| Retain after a pause of 1 s (chosen) | Steady edits cost what they did, after the first 16. Saves that follow each other faster keep only the first of the run |
| Count each commit as a save | Not built. One large save in place has many commits, which would fill `.versions` with its half-written states |

Sixteen quick transactions would have displaced yesterday's saves, since thinning by age prefers recent versions. So a version whose writer still had it open goes before the others, unless it is among the three newest.

## Options for the evictions

| Option | Result |
|---|---|
| Copy an evicted version to the trash | Not built. It has no limit on the count, but it brings back [bug 87](87-small-save-copies-file.md): `echo x > f` would copy 60 GB, under the lease. A commit also has no directory, and a file from `put FILE` has no trash |
| Refuse a save at the limit | Built and withdrawn. Nothing was evicted, but the 129th save of a file failed, and so did the complete save after 128 killed ones. A status file that is rewritten each second would fail after two minutes, for a week |
| At the limit, move the file to the trash and continue in a new one | Not built. The file would change its identity, so its capabilities, links, locks and open descriptors would go stale during a plain `> f` |
| A list in several pages | Not built, and the only option that meets the promise. Two proposals with their whole lists must fit a share's control record, and each report names every version. It changes the root, the store, repair and the model |
| 128 whole replacements (chosen) | It is the limit of snapshot entries, so lists of that order were already in use. Each retaining write sends the list, about 130 bytes an entry |

**What remains.** A file that is replaced over 128 times within its retention period is thinned by age, which can evict the last complete version. No bounded list avoids that.
I expected 512 failed saves to evict it, but thinning always keeps the oldest version. After 384 earlier saves and 127 failed ones it survived too, by its position.

**Cost.** Each rewrite keeps a whole copy until it expires, up to 128 in place of 4. Emptying a file on a mount frees no space until its version expires or is deleted; `truckee truncate --size 0` does.
A listing of `.versions/NAME` asks for the status of each trashed file whose name extends `NAME`. `trash restore f` still needs the name `f~`.

**Tests.** `missing_versions.rs`, with the expected failures `whole_replacements_past_the_limit_stay_until_they_expire` and `rapid_save_past_the_limit_of_its_descriptor_retains_its_parent`; the properties `whole_replacements_stay_until_they_expire` and `edits_in_place_evict_no_whole_replacement`;
`test_each_save_through_one_object_retains`; `save_through_an_appending_descriptor_retains_the_old_contents`, `ftruncate_on_a_full_grid_is_restorable` and `removed_backup_of_a_save_is_listed_under_the_saved_name`.
The tests of the protections run at feature level 0, where a short history reaches the limit.
