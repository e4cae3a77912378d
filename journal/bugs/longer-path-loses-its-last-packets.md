# A path that grew longer was left, and its last packets were dropped as late

**Found by** `audit-chaos`, a tester's script, with seeds 7013 and 7113. The tester is a model.

**How it showed.** A path gained 100 ms and dropped nothing. Its lane failed over, and the receiver dropped 1 and 17 datagrams as `late`.

**Cause.** After a failover, the receiver was asked to wait until the leg's *oldest* unacknowledged datagram was 215 ms overdue. That suits a stall, which ends with everything at once.
A longer path brings the newest datagram as late as the oldest, so about 100 ms after the move, when the wait may be down to 32 ms or less.
Each straggler renews its own flow's wait, which saves a dense flow. That is why two earlier simulations did not show it. It takes packets that are further apart than the wait, and closer than the added delay.

**Fix.** A flow also waits until its own last packet is 127 ms old, if that left before the 215 ms were over. A path that is still silent after those has not merely grown so much longer.

**Failed attempts, and what was not taken.**
- 128 ms after every failover. It failed `TestAnswerThatWasOnceLateDoesNotSlowASearch`, whose search takes over a second. The fix adds nothing to such a search.
- To wait, in the receiver, until 150 ms after the flow's last delivery. For packets 100 ms apart on a path that gains 100 ms, that is 50 ms short.
- To allow 150 ms, as for a stall. A wait is a power of two, so each flow of a dead path would pause for 256 ms after the move.

**Cost.** If a dead path is left between about 90 and 215 ms after it died, its flows pause for 128 ms more, where they paused for 64 or less.

**What is left.** A path that gains more can still lose a slow flow's last packet. Seed 7113, whose sender was also paused, was not repeated.

**Test.** `TestPathThatIsLeftAsItGrowsLongerLosesNothing` in `internal/lanes`. Each of its six runs dropped 7 to 40 datagrams before.
Real daemons on paths of 5 ms that gained 110 ms lost nothing with either build, in two runs each. So only the simulation shows the fix to work.
