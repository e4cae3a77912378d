# A host behind a random-port NAT did not call its relay

**Found by** the `core3` tester, a model, as a lead in `core3-recovery` 155, 578 and 602, and again in `record-chaos --seed 896585 --load 0.15`.

**How it showed.** In that seed such a host crashed, and was back in 1.4 s. Its relayed peers had no answer for 40 s. It had `punchy.respond`, but its only lighthouse died before the call-back was due.
Without that setting, in the simulation, it was never reached, with no fault at all.

**Cause.** The relay is asked for the host, and calls it, but the NAT lets nothing in. The host made a tunnel to its relay only when it had something to send that way.
A fleet of Nebula 1.11.1 fails the three scripts alike. A relay that is also the host's lighthouse always has a tunnel.

**A first fix.** If a seeker has not been heard 2 s after our punch and any call back, each relay in `relay.relays` is called back. One that has a tunnel is tested, as it may have restarted.

**Two attempts that lost data.** A Nebula relay goes on with its own call after ours has come, and so makes a second hop. With 1.9.5 the move to that [loses a round trip](renewal-behind-a-nebula-relay-loses.md), which can hold all the packets that waited.
A call at each notice connected within 1 s, and one at the punch in 1.4 to 2.7 s. Each lost packets in one of four runs with a 1.9.5 relay and such a NAT.
They would also call from behind a port-preserving NAT, where the punch is enough and nothing is lost. So the call waits until that has failed.

**Tried on** Laneway and Nebula 1.6.1, 1.9.5, 1.10.3 and 1.11.1 as the relay, at round trips of 40 ms. No relay panicked, and a port-preserving NAT got no second hop.

**A regression,** found by the `vrelays4` tester, a model (`vrelays4-call-crosses-far-relays-own`). At round trips of 200 ms, a relay had got into a port-preserving NAT but had yet to use that tunnel. It was called all the same, and first contact lost 5.6 s.
A relay is now not called while it has an unconfirmed tunnel, or before its own notice has had the same time.

That left first contact at 3.3 to 6.6 s. The chaos seed no longer had the 40 s, but had stalls of up to 18 s toward that host while most paths were dead, which were not traced.

**Fix.** A host keeps a tunnel to each of `relay.relays` from its start (`mesh/dial/own_relays.go`). Nobody seeks it yet, so that call crosses none. The first fix stays, for a relay that has crashed or a NAT that has forgotten.
These are single runs of real daemons with both ends behind such NATs, and Laneway, 1.6.1, 1.9.5 and 1.11.1 as the relay:

| Round trip of a hop | First contact before | Lost of 160 | After | Lost |
|---|---|---|---|---|
| 40 ms | 5.4 s | 7 | 0.25 to 0.32 s | 0 |
| 200 ms | 6.4 to over 8 s | 110 to 160 | 1.2 to 1.5 s | 0 |

**Cost.** A relay has a tunnel with every host that lists it, as a lighthouse does. One that is down is called after 10 s, and then ever more rarely, down to once in 2 to 3 minutes.
With `tunnels.drop_inactive`, an idle tunnel to a relay is made again.

**Tests.** `internal/sim/relay_own_test.go`. `TestHostBehindARandomPortNATIsReachedAtOnceByItsRelay` took over 3 s before.

**A regression from that fix.** A model that tested it saw relayed pairs wait 3 to 6.6 s after a restart, in [chaos runs](../checks/fault-check-gate.md). The host called its relay as it started, before any lighthouse could say where that was.
If the lighthouse was slow to reach, the handshake's quick retries were spent by then. A relay with no known address is now called only once a lighthouse has a tunnel, and then at once.
The test is `TestOwnRelayIsSoonReachedPastADeadPathAfterASlowLighthouse`, where the relay took 9 to 15 s, and now 0.9 s. These are stalls of over 3 s in 100 simulated restarts behind a random-port NAT, with the longest or the median:

| Network | da8302b | With the regression | Now |
|---|---|---|---|
| One path of eight dead | 0, longest 2.7 s | 7, 8.3 s | 2, 4.0 s |
| Seven lose half | 51, median 3.4 s | 58, 4.0 s | 48, 2.7 s |

The two that are left were not traced. In three traces before the fix, the relay's own call had been answered from a pool port, and it had then taken the NAT's port for the lighthouse as the host's.
