# 318. A copy of a shared log ends inside a record (open)

**Found by** a model tester of the mount's fixes, also on the build before them. No fix has been tried yet.

**Symptom.** `shutil.copyfile` of a log with a local and a remote appender succeeds, and lacks the end of one append, in 7 of 278 copies.

**Cause.** Not confirmed. After a local append Linux probably raises its size by that append alone, and `sendfile` stops there without a request.

**Next to try.** Probe the size after an append that has landed at another offset than Linux chose.

**Test.** None. It is a race in the real kernel.
