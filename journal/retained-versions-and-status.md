# Retained versions in the manager

## Problem

A new member votes before it has fetched a file's retained versions. So ten current shares no longer mean ten copies of everything. After six refills
whose fetches were blocked, four servers had a version, and by the old rule the status was "Yes".

## What a listing carries

A count of missing versions would be smaller than a list, but three shares that each lack a different version look like three that lack the same
one. A share therefore lists its stored, missing, expired and unrecoverable versions, in 8 bytes each. As with every unsigned claim, a version
exists, has expired or is unrecoverable only if more than f members say so.

Only members' copies count in the status. A former member may still hold the version, so this can say "No" too often, which is the safe error.

## Moves

| Option | Verdict |
|---|---|
| A move waits for its target's retained versions | A file without a spare voter would wait for several times its size |
| Moves ignore them | A drain of all ten members can leave a version only on servers that no placement names |
| A sound share moves only if W other members store each version that it has | Chosen. Repairs never wait, and a drain takes three shares at a time |

The last rule could block a drain for ever, in two ways. An unrecoverable version is therefore exempt. And a member that lacks a version is replaced
as lagging. Its time counts only while its server rebuilds nothing, because after many moves an honest target has a long queue, and only while
k + f members have the version, because otherwise a successor could not fetch it either. A liar can claim progress for ever, and is then one of the f.

A move's reservation ends before its target has the versions. Their size stays reserved until a scan finds them stored.

## An unrecoverable version

It does not survive two racks, so the answer is "No". It is the last reason that the answer gives, and leaves `data_survives_two_racks` true, so that it
hides no new risk. The cost: the exit code stays nonzero until a writer deletes the version or it expires.

## Audits

Half of a file's audits take a retained version. A uniform choice would give the latest version one audit in 17. Only members that claim the
version are asked. One that answers that it is not retained is inspected again, and excused only if it has withdrawn the claim, since a save
may have dropped the version meanwhile.
