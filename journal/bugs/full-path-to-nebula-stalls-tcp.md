# Open: TCP stalls on a path to Nebula that its own load fills

**Found by** `check-dead-paths-to-nebula`, whose control fails at times with no fault. Sixteen BBR transfers and 208 Mbit/s of UDP share one path of 300 Mbit/s, whose shaper takes super-packets whole.

**The question** was whether our bursts are the cause. These are runs of 32 s with no fault, on five shared cores, some of them beside other tests.

| Sender | Longest TCP stall of each run, in seconds | UDP lost |
|---|---|---|
| Laneway | 1.6, 6.9, 1.6, 3.3, 1.6 | 16 to 28% |
| Laneway, with TSO and GSO off on its device | 1.6, 1.6, 3.3, 0.8, 1.6 | 17 to 24% |
| Nebula 1.11.1 | 0.3, 1.6 | 7 to 8% |

**What it shows.** TCP's super-packets are not the main cause, as the loss is the same without them. The stalls are TCP's own back-off, at a queue that drops a fifth of all packets, and four lost retries in a row pass 3 s.
Why the queue drops three times as much as behind Nebula was not found. Laneway still joins datagrams into one send with the device's offloads off, and that was not varied.

**In the simulation** the sender was made to act as a Nebula, which did not help. With 64 transfers beside UDP, the longest stall was 14 to 19 s from Laneway and 13 to 20 s so. With 32 and a deeper queue only the Nebula passed 3 s.
[Stalls with Nebula](../stock-stalls.md) has the earlier attempts.

**Test.** `TestTransfersOnAFullPathToNebulaDoNotStall`, an expected failure. It shows the stalls, but not the real daemon's higher loss.
