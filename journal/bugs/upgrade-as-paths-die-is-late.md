# With seven paths of eight dead, a one-way stream could stall for over 3 s, and more often after an upgrade

**Found by** CI, at 024fc0c3: `TestUpgradeAsPathsDie`, seed 850909077, with a stall of 3.9 s. It then failed 5 runs of 100. Promise B4.

**How it was traced.** A model copied the test into the simulation, and read the probes of the slow seeds. The receiver must find a way back before the sender can move, and only the sender's urgent probes make it look.

| Cause | Fix | Test |
|---|---|---|
| The receiver took a report of a ping that it had sent long before as proof of its path, and ended its search. An upgrade forgets what has been reported, so it made that certain | If nothing has been sent since the peer said that it hears nothing, only probes clear the path | `TestSenderMovesAsSoonAsItsReceiverHasAWayBack` |
| The receiver answered the sender's full-size probe before it had a path. The sender then waited up to 1.3 s for its next round | The receiver's own full-size probe repeats those echoes. No datagram is added | The same |
| A silent peer is tried on 42 ports. If it was heard only after those, the rounds stayed narrow and 1.3 s apart | The last wide round is then sent at once, in full | `TestSenderTriesMorePortsOnceItsSilentPeerIsHeard` |
| The first word to get through could be of data or probes from before the fault. That ended the sender's search, and the next began with nothing | It begins with the last two paths that had answered | `TestSenderRemembersWhatItFoundBeforeALateReport` |
| An upgrade forgot a search, and a lane with no data out began no other | It is handed over | `TestUpgradedReceiverGoesOnWithItsSearch` |

| Simulated | Seeds | Over 3 s | Longest |
|---|---|---|---|
| Before | 2,000 | 169 | over 6 s |
| Before, with no second upgrade | 3,000 | 111 | over 6 s |
| The first fix | 3,000 | 11 | 6.0 s |
| The first three | 6,000 | 1 | 3.4 s |
| All but the fourth | 6,000 | 0 | 1.9 s |
| The same, with both hosts stalling for up to 150 ms | 6,000 | 0 | 2.6 s |
| All, with those stalls | 6,000 | 0 | 1.9 s |

With all but the fourth, the real test failed 1 run of 1,140, at 4.1 s, with up to 60 copies on five cores. That run left no trace. The fourth cause was found in the trace of one that took 2.5 s.
With all five fixes, 500 runs of 500 passed with 30 copies on five cores, and the longest stall was 2.0 s.

**Failed attempt.** At first no report of older data cleared the path, even with later data out. An overloaded server's clients then moved for nothing, and `TestOverloadedServerIsNoFault` failed on 5 seeds of 16.

**Wrong guess.** That one of the latest changes to the search had caused it.

**What is left.** A 0.2.0 receiver still ends its search too soon. By arithmetic, both hosts miss with all of their 42 ports about once in 70,000 faults.
