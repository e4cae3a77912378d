# TCP stalled on a path to Nebula that its own load filled

**Found by** a model's script, `check-dead-paths-to-nebula`, whose control failed at times with no fault. Sixteen BBR transfers and 208 Mbit/s of UDP share one path of 300 Mbit/s.

**One stall,** from captures at both devices and `ss -ti`, with the rates cut to a fifth:

| Seconds | Segment | Timeout after it |
|---|---|---|
| 0.02 | A fast retransmit is lost, at a queue that drops a fifth of all retries | 216 ms |
| 0.25 | The first retry is lost | 432 ms |
| 0.71 | The second is lost, and no copy of it arrives | 864 ms |
| 1.60 | The third is lost, and no copy arrives | 1,728 ms |
| 3.36 | The fourth arrives | |

**Cause.** Laneway [repeats an unanswered retry](../checks/nebula-in-chaos.md#retries-lost-in-a-full-queue), but did so only after a test, 100 to 250 ms later. A copy has the counter of the original, and the replay window of
every Nebula up to 1.11.1 is 1,024. So above about 5,000 datagrams a second Nebula refused the copies. The simulated Nebula has our own window of 8,128, which hid that.
With many transfers there were two more causes: each test took only one copy, and a full table of tails dropped the oldest, which are the unanswered ones.

**Fix.** The copies of a retry follow the counter: one goes ahead of the batch that takes the tunnel another 128 past it, up to seven, until its connection answers. That needs no timer.
A retry is data that ends 400 ms of silence and does not advance the sequence number, so a healthy connection is never copied in this way. A full table keeps retries.

| | Before | After |
|---|---|---|
| The script's control with `WHOLE=1`: longest stall of each run | 3.3 s, and earlier 1.6 to 6.9 | 0.8 and 0.7 s |
| The script, with its dead paths | 3.7 s | 0.7 and 1.7 s |
| Simulation, 64 transfers beside UDP | Stalls of 14 to 19 s | None over 3 s in 300 seeds |

**Cost.** Each TCP packet to a Nebula has its sequence number read. Where 128 datagrams leave within a round trip, some copies are needless, and Nebula counts them as duplicates.

**A regression.** The `vtcp` tester, a model, had 300 connections retry unanswered beside short UDP, under a cap of 8 Mbit/s (`vtcp-retry-copies`). The UDP lost 5,473 of 30,000.
Each 128 datagrams, however short, brought up to 32 full copies, which were charged to the cap but did not wait in it.
Beyond 32 KiB, copies now add at most an eighth to the peer's data, and none goes while its cap is full. The script loses nothing at caps of 5, 6 and 8, and the longest stall with dead paths was 0.95 s.
`TestCopiesOfManyRetriesAddLittleToALightTunnel` and `TestRetryIsNotCopiedPastAFullCap` fail without that.

**Wrong guesses and failed attempts.**

- Our bursts were blamed. With TSO and GSO off on the device the stalls were as long.
- With three copies, 2 seeds of 60 lost all nine tries and stalled for 3.1 and 3.4 s.
- Sealing a retry anew would escape the window, but could deliver it twice. It was not built.

**Not explained.** Behind a shaper that takes super-packets whole, the UDP loses 16 to 28%, and 7 to 8% from a Nebula sender.

**Tests.** `TestRetryIsRepeatedWithinNebulasWindow`, `TestTransfersOnAFullPathToNebulaDoNotStall`, and with real Nebulas `TestCopyOfALostRetryFitsABusyNebulasWindow`.
