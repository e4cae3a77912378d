# Partly open: a host behind a random-port NAT did not call its relay

**Found by** the `core3` tester, a model, as a lead in `core3-recovery` 155, 578 and 602, and again in `record-chaos --seed 896585 --load 0.15`.

**How it showed.** In that seed such a host crashed, and was back in 1.4 s. Its relayed peers had no answer for 40 s. It had `punchy.respond`, but its only lighthouse died before the call-back was due.
Without that setting, in the simulation, it was never reached, with no fault at all.

**Cause.** The relay is asked for the host, and calls it, but the NAT lets nothing in. The host made a tunnel to its relay only when it had something to send that way.
A fleet of Nebula 1.11.1 fails the three scripts alike. A relay that is also the host's lighthouse always has a tunnel.

**Fix.** If a seeker has not been heard 2 s after our punch and any call back, each relay in `relay.relays` is called back. One that has a tunnel is tested, as it may have restarted.

**Two attempts that lost data.** A Nebula relay goes on with its own call after ours has come, and so makes a second hop. With 1.9.5 the move to that [loses a round trip](renewal-behind-a-nebula-relay-loses.md), which can hold all the packets that waited.
A call at each notice connected within 1 s, and one at the punch in 1.4 to 2.7 s. Each lost packets in one of four runs with a 1.9.5 relay and such a NAT.
They would also call from behind a port-preserving NAT, where the punch is enough and nothing is lost. So the call waits until that has failed.

**Tried on** Laneway and Nebula 1.6.1, 1.9.5, 1.10.3 and 1.11.1 as the relay, at round trips of 40 ms. No relay panicked, and a port-preserving NAT got no second hop.

**A regression,** found by the `vrelays4` tester, a model (`vrelays4-call-crosses-far-relays-own`). At round trips of 200 ms, a relay had got into a port-preserving NAT but had yet to use that tunnel. It was called all the same, and first contact lost 5.6 s.
A relay is now not called while it has an unconfirmed tunnel, or before its own notice has had the same time.

**Cost.** A relay that is down is called for as long as somebody seeks the host in vain, and `status` then warns of it.

**Still open.** First contact takes 3.3 to 5.5 s. At round trips of 200 ms it takes 6.6 s, and the first 5.6 s of packets are lost. With a 1.9.5 relay it can lose that round trip. With a 1.6.1 whose address was the higher it took 5.6 s, and the waiting packets were lost.
After the host's crash, a flow to it lost 5 to 6 s behind a Laneway relay, and 8 to 11 s behind a Nebula.
The three recovery scripts now have gaps of at most 3.4 s. The chaos seed no longer has the 40 s, but still has stalls of up to 18 s toward that host while most paths are dead. Those were not traced.

**Tests.** `internal/sim/uncalled_relay_test.go`. `TestHostBehindARandomPortNATIsReachedAtOnceByItsRelay` requires that nothing is lost, and has the wait of over 3 s as an expected failure.
