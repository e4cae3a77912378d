# A receiver dropped the tunnel of a paused sender

**Found by** a tester (a model) that was given the fix for [light traffic into a NAT](light-traffic-into-a-nat.md), which caused it: `verify4-receiver-drops-tunnel-of-paused-sender`. No release has it.

**How it showed.** A server streamed one way to a client behind a NAT, and was stopped or cut off for 38 s. The stream never came back. With no NAT, a pause of 14 s lost all that had queued.

**Cause.** The receiver probes when a stream stops, to open other paths in its NAT. When nothing answered, it removed the tunnel as a sender would. But a sender calls again, and a receiver
has no reason to. Its punches ended with the tunnel, and the NAT forgot the only way in. The earlier journal entry even listed the removal as a cost, without seeing what followed.

**Fix.** A search that began with no data outstanding opens paths and gives up, and does not make the tunnel suspect (`listening` in `candidates/listener.go`). The periodic check, which tests a tunnel that has spoken and not been answered, passes over those probes too.
Data or any other message that leaves afterwards counts as before.

**A second fix.** That removal was also what ended the lanes of a killed sender (`lanes-dead-sender-keeps-lanes-open`). At first a tunnel with lanes was still removed, after 30 s and only without `punchy.punch`.
So a host that punched kept such lanes, and one that did not never got a heavy stream back after a NAT's outage of 50 s, as another tester (a model) found: `vnet-heavy-stream-into-restarted-nat`.

Now the receiver closes only the lanes, after 30 s of silence, and keeps the tunnel. We had thought that a responder has no message for that, but a Hello that allows no lanes does it.
It is sent only once the peer is heard again, and the usual limit follows its acknowledgement.

**Cost.** A sender that was cut off for over 30 s loses what it sends on its lanes until it has that Hello. [One that was paused](paused-sender-loses-backlog.md) keeps to the base.

**Tests.** `TestReceiverKeepsTheTunnelOfAPausedSender` failed before the first fix. `TestLanesOfAKilledSenderEnd`, `TestSenderThatWasOnlyPausedGetsItsLanesBack` and `TestHeavyStreamIntoARestartedNATResumesWithNoPunches` failed before the second.

**A regression: the receiver of a lighthouse's stream did not call it again.** The `core3` tester, a model, found it (`core3-listening-host-loses-lighthouse`). After the lighthouse's crash, the host met no new peer for 25 to over 60 s.
Its reports and queries should have counted, but only the last datagram was looked at, and that was nearly always one of the listener's own. So any other message was made to end the listening.
The script's four cases take 1.0 to 5.8 s. `TestReceiverOfItsLighthousesStreamCallsItAgain` failed on 8 seeds of 10 before.
The same fault hid the test of `punchy.respond`, so a peer with a new address was not called back (`core3-sought-host-never-calls-back`). That takes 6.6 s again, as in b7a7fb0.

**A regression of that: a receiver that lost an address during an outage dropped its sender.** The `vchaos3` tester, a model, found it (`vchaos3-moved-receiver-drops-silent-sender`). The stream never came back.
The test that shows each peer a new address counted as such a message. Now the mesh says which messages need an answer (`Requested` in `candidates/listener.go`): those of lighthouses and relays, and the call back.
`TestReceiverThatMovesInAnOutageKeepsItsSilentSender` failed on every seed before.
