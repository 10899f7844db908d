# 286: In a partition, a snapshot's name opened its deleted predecessor

It has the finder, cause, fix and test of [bug 270](270-write-after-create-enters-a-snapshot.md).
