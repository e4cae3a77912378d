# A short stall took more of a NAT's sessions

**Found by** CI on an idle machine: `TestADownloadOnOnePathTakesFewNATSessions` counted 28 sessions against its limit of 24.

**How it showed.** With 8 to 10 copies on five cores, beside real-time hogs, 4 runs of 258 had 26 or 28. In the simulation, pauses of 400 to 600 ms gave 30 to 35 on every seed.

**Cause.** The daemon was wrong. A young search may use 15 ports of its pool, and 7 more once it is overdue, or as its probes are lost. That did not count the 8 paths
that the server has the client open to the server's own pool, which serve the search just as well. Their number was also overwritten by each request, though a later one names only what is lacking.

**Wrong guess.** 28 is just what a request for four transfers' paths comes to, so the scheduler was suspected of seeing several queues on one path. It was traced in 258 runs, and never asked for more than 18.

**What failed.** Taking those paths off the allowance for sound ports left 25 to 28 on a tenth of the seeds, since a stall makes ports lose probes, and those are not counted.

**Fix.** Where the peer has had so many paths opened, a young search opens no spares of its own. After 600 ms it widens as before, so a longer stall still takes about 37.

**Test.** `TestStallsOfHalfASecondTakeNoMoreNATSessions`. It and `TestStallsTakeNoMoreNATSessions` pass on 60 seeds.
