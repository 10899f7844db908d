# Which automatic version a save evicts

A file keeps 16 automatic versions, of which 4 may be whole replacements. The trash copies that these replace kept a mount's last three, three
more of colleagues, and all that preceded a kill. A bounded list must protect as much, from a writer that knows only the list and its own past.
`client/src/versions/policy` has the rule and its property tests.

## By age

| Option | Result |
|---|---|
| Evict the oldest | Sixteen quick saves, or four rewrites, push out yesterday's work |
| Fixed buckets: hours, then days | A burst has one bucket, so all but one of its versions go at once, and most slots stay empty |
| Evict the smallest interval to the predecessor, relative to the age (chosen) | Needs no constants. After 10,000 saves a minute apart, the first and the last three remain, and no age is over ten times the previous one |

The first rule applied this to the three newest versions too. Beside two protected colleagues, five rewrites then left the first and the fourth, and always evicted
the second newest, which is the last complete one after an unnoticed failure. Among the newest three, the oldest now goes.

## The last complete version

No writer can know that a version is complete.

| Option | Fails when |
|---|---|
| Protect the largest | The file has really shrunk, or the failed save is in place and keeps the size |
| Flag the version that a killed save has retained | The kill leaves an empty file. The next save then retains nothing, so the flag cannot say whether a complete save has followed |
| Record the tree root that the killed save has left (chosen) | The mount does not see the kill |

`File::record_failed_save` stores that root in the newest automatic entry. A save that retains a parent with that root marks it incomplete, also on
another machine or after a `chmod`. It costs one empty version for each killed save.

Sizes remain the fallback for a kill that nobody records. The oldest version that is larger than all later ones is protected, and one that is twice as large as all later ones goes last.
Preferring every version that is larger than its successors was rejected: rewrites of 103, 102, 101 and then 100 MB would hold three of four slots for a week.

One case stays undecidable. After a real shrink, unrecorded failed saves that each leave over half of the file can evict the last complete version. So can unrecorded ones that keep or raise its size. Their
lists equal those of complete saves. Trash copies did not cover these either.

## Colleagues

| Option | Fails when |
|---|---|
| Compare `user@host` | Two mounts have one user and host, as on a file server |
| A flag, "replaced by another client" | Two clients alternate: every version has the flag, so a client protects its own |
| A random client identifier in each root | It works, but adds a field to every root and links a process's files for the servers |
| Each writer remembers its own versions (chosen) | A restart forgets them, and they then count as a colleague's, which only protects more |

Names break the tie: versions of another user or host are protected before those of an earlier process of the same one. Otherwise three `put`
commands, each a new process, would displace a colleague's three.

Three colleagues' versions, the last complete one and the incomplete parent make five. The protections win over the limit of four whole replacements, because exceeding
it costs space and evicting loses work.
