# The time of retention

**Problem.** One median both started and ended retention periods. Its error in either direction lost data ([116](bugs/116-minority-of-clocks-ends-retention.md)), and so did a client's pause.

**Choice.** A *stamp* that is never too early starts a period, and a *cutoff* that is never too late ends it. Each is decided by a majority of all members, not of those that answer first, and the client's clock can only lengthen a period.

| Option | Verdict |
|---|---|
| The highest and the lowest of all answers | One liar would stop every expiry |
| The (f + 1)th highest and lowest | Safe for two wrong clocks, not for the three or four of one rack |
| Servers' clocks alone | After a boot without a hardware clock all servers are behind, and only the client is right |
| Count elapsed boot-clock time on the servers | It needs a stored counter for each entry, and servers cannot read the trash |
| Read the clocks for each write that retains | Built. A mount's first edit after a colleague's took one more round trip, and a pause after the reading still shortened the period. An expiry on the proposal costs nothing, and covers both |

**What a majority cannot give.** With six answers of ten, four slow clocks and two fast liars look alike. The stamp then ignores the two highest, and only the client's clock covers the first case.

**The simulation.** A client now has its machine's simulated wall clock, with an offset for each machine. File times are still real, and one in the future now delays a purge, so the simulated clock starts in 2087.
