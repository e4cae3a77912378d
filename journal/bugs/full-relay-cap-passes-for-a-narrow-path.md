# A relay's overfilled cap passed for a narrow path

**Found by** the `vloss4` tester, a model. Script: `vloss4-full-relay-cap-narrows-and-blacks-out`. Promises B4, C13 and H12.

**How it showed.** Two Laneways sent 3.3 Mbit/s of UDP through a relay's cap of 1. The sender logged a false width in 11 runs of 11.
When that was below the packets' length, 0 to 3 arrived a second where 85 had, for up to 60 s.

**Cause.** The pair's probes share one queue with its data, so a search loses most of each round and takes the widest survivor for the limit. The cap then drops a slice of nearly every packet.

**First fix.** A search of a relayed path does not end below the longest packet that the peer reported while it ran. In eight runs of the script no gap was over 0.1 s, and about 85 packets a second arrived throughout. Without it, two runs of six stopped.

**Test.** `TestFullCapAtARelayIsNotANarrowPath`, in `internal/sim`. The stream stalled for 2 to 16 s with 7 seeds of 20 before, and with none of 30 after.

**Failed attempts.**

- The tester blamed the queue for admitting short batches before long ones. With the size taken out of that test the simulation ran just as before, as it has no effect on a lone flow. A flood of new flows then broke the queue's bound.
- Counting a reported packet as an answered probe also ended the stalls, but 14 seeds of 20 still found a false width. By reading, it could also set a limit as short as any packet, if all probes were lost.

**Fix.** That left a false width above the packets in use. A search now [believes no width that plain loss explains](lossy-link-narrows-the-tunnel.md), and the first fix is gone. The same test finds no width and no stall with any of 20 seeds.
