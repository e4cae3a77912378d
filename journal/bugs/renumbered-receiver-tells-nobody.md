# A stream between two NATs stopped when the receiver's took a new address

**Found by** the `record3` tester, a model: `record3-renumbered-nat-waits-for-report`. Promises B4, C6. b7a7fb0 has it too.

**How it showed.** A one-way stream stopped until the receiver's next report to its lighthouse: for 10 s, or 49 s with an interval of a minute. A TCP download stalled for 13 s.

**Cause,** which the tester found. The receiver missed the stream and probed the sender, whose NAT admits nothing from the new address. A receiver [does not suspect the tunnel](receiver-drops-a-paused-sender.md), so it sent its lighthouse nothing.

**Fix** (`announce` in `candidates/listener.go`). Once its search is overdue, it asks the lighthouses for the sender, and again after 1 s and 2 s more. They learn its address, and tell the sender to punch.
The stream now stops for 1.8 s.

**A second fix.** The download still stalled for 3.3 s, until TCP's fourth retry. A new tunnel ends the outage, and the third retry, which a failover would have sent again, stayed with the old one.
It now goes by the new tunnel's path (`Resend` in `lanes/manager.go`), and the stall was at most 1.9 s in five runs. `TestTransferBetweenTwoNATsFollowsTheReceiversNewAddress` failed on every seed before.
A first version of that test missed the bug, as a receiver with acknowledgements outstanding asks at once.

**Cost.** Three queries and about nine early updates in the hour after a sender has died, and up to three searches by one that is only cut off.

**Test.** `TestStreamBetweenTwoNATsFollowsTheReceiversNewAddress`, in `internal/sim`, stalled for over 10 s on every seed before.

**A regression: an idle pair that was cut off searched without end.** The `vchaos3` tester, a model, found it (`vchaos3-idle-pair-queries`). Each sent the other about 30 datagrams a second, and 30 such peers took a hub's whole budget of probes (`vchaos3-idle-searches-starve-a-hub`).
A query makes the peer listen, and listening made it query. Now only the end of a stream starts the queries.
They first went on at doubling gaps, but each cost the sender 100 probes, so there are three.

With `punchy.respond` there was a second loop: a call back began with a query, which drew the peer's call back. It now makes none if it has an address, as the lighthouse's notice gives it.
`TestIdlePairThatIsCutOffFallsQuiet` failed on every seed for both loops.

**A regression of that: an address that changed after the three queries waited for `lighthouse.interval`.** The `wnat3` tester, a model, found it (`wnat3-redialled-nat-waits-for-report`). The stream resumed 20.7 s after an outage of 30 s.
Now the doubling gaps go on with updates to the lighthouses, which cost the sender nothing. All silent senders together cause at most one a second. The script takes 4.9 s.
As the gaps double, the wait can still be as long as the silence before it, up to that interval.
`TestReceiverReportsAnAddressThatChangesLateInAnOutage` failed on every seed before.

**The last fix: the gaps no longer double.** A receiver behind a NAT sends an update each time that it shows its address to the sender: each second for two minutes, and then at a 120th of the silence.
The update also leaves at once, unless one has in the last second. A host with no NAT sees its own address change, and now sends none.

These are 30 simulated runs each, with a `lighthouse.interval` of a minute. The lighthouse is a Laneway, and a Nebula gives about the same.

| The outage lasts | Over 3 s, before | Worst | Now | Worst |
|---|---|---|---|---|
| 3 to 6 s | 13 | 7.3 s | 0 | 2.4 s |
| 15 to 30 s | 19 | 15.9 s | 0 | 1.9 s |
| 100 to 200 s | 28 | 56.7 s | 0 | 2.3 s |
| The same, and the lighthouse is cut off too | 28 | 56.7 s | 1 | 3.6 s |

The last row needs a new tunnel to the lighthouse first. It is a host that was cut off, for which nothing promises 3 s.

**Cost.** When a sender dies, each of its receivers behind a NAT sends each lighthouse about 230 updates in the next five minutes.

**Test.** `TestReceiverReportsInTimeAnAddressThatChangesLaterStill` failed on every seed before.
