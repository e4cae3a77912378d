# A pause of our relay replaced a tunnel with a Nebula, and lost packets

**Found by** the `vnet` tester, a model. Script: `vnet-paused-relay-renews-and-loses`. Promises C4, C8.

**How it showed.** A Nebula sent 9,000 datagrams a second to a Laneway host through a Laneway relay, which was stopped five times for 1 s. The tunnel was replaced each time, and 6 to 1,009 datagrams
were lost, as `unknown_index` or `late`. b7a7fb0 lost about 3,200.

**Cause.** A silent peer is not called where it was, unless that is a relay: only a handshake finds one that has restarted there. So message 1 waits in the paused relay, and Nebula answers it afterwards.
The reply comes amid the relay's backlog, with the new tunnel's data right behind it. The plane kept only `maxEarly`, 512, such datagrams while the reply is read.

**Fix.** The bound is 32 MiB, as a socket's is. Only datagrams with the index of a dial that is out are kept.

**A second cause.** 7 runs of 56 then lost 6 to 1,051 as `late`. The reply was reported as its frame was opened, before the old tunnel's data in the same batch was delivered. The control plane could add the new tunnel
first, and its early data took the top rank. A relayed handshake is now reported after its batch, and none of 80 runs had a drop: `TestRelayedHandshakeIsReportedAfterTheDataBeforeIt`.

**A third cause.** 3 of those runs lost 1 to 10 datagrams that no Laneway host dropped. By the source of 1.11.1, a responder makes the new tunnel its primary before it notes that tunnel's relay,
and a packet that it seals in between is sent nowhere. That fits the size of the loss, but was not traced in a running Nebula. So the cure is to make no needless handshake.

**Failed attempt.** Asking a relay for no way while it is silent too changed nothing on real daemons: five pauses still made five tunnels. The relay's own
messages pass its backlog of frames, so it is heard before the peer.

**Last fix.** When a Laneway relay grants the way that a silent Nebula's tunnel already takes, that tunnel is tested first. Message 1 follows after 250 ms and a round trip, unless the test has been answered.
In four runs with two pauses each, no tunnel was replaced and none of 308,000 datagrams was lost. By reading, a Nebula that has lost its tunnel and drawn no recv_error is found that much later.
`TestPauseOfOurRelayReplacesNoTunnelWithANebula`, in `internal/sim`, fails without it. Its first form passed either way, as the simulated relay has one queue.

**A pause of the Nebula.** The `clients3` tester, a model, paused a Nebula behind our relay for 6 s. It lost 2.4 s of a flow of 20 datagrams a second, in both runs, and none behind a Nebula relay. [Our probes fill its socket](search-fills-a-paused-nebulas-socket.md).

**Test.** `TestPausesOfOurRelayLoseNothingFromANebula`, in `e2e`, and `TestEarlyDataOutlivesASweepAndIsCountedOnlyIfDropped`, in `internal/plane`.

## Open, in release b7a7fb0: its relay drops a backlog for a Nebula

**Found by** the `record4` tester, a model. Paused for 3 s, that relay dropped up to 253 of 300 datagrams to a Nebula as `late`, and up to 115 if their sender was paused. This build's relay lost none.

**Why it is open.** The released relay drops them, whatever the sender's release, and upgrading it cures that. The cause there was not traced, and no fix was tried at the sender.

**Test.** `PausesOfAReleasesRelayLoseNothingToANebula` (a test that went with [the older builds](../older-builds.md)), in `e2e`, is an expected failure. It loses about 90.
