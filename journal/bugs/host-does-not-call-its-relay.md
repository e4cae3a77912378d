# Open: a host behind a random-port NAT does not call its relay

**Found by** the `core3` tester, a model, as a lead in `core3-recovery` 155, 578 and 602, and again in `record-chaos --seed 896585 --load 0.15`.

**How it showed.** In that seed such a host crashed, and was back in 1.4 s. Its relayed peers had no answer for 40 s. It had `punchy.respond`, but its only lighthouse died before the call-back was due.
Without that setting, in the simulation, it is never reached, with no fault at all.

**Cause.** The relay is asked for the host, and calls it, but the NAT lets nothing in. The host makes a tunnel to its relay only when it has something to send that way.
A fleet of Nebula 1.11.1 fails the three scripts alike. A relay that is also the host's lighthouse always has a tunnel.

**Tried, and left to finish.** In `discoverer.apply`, a notice of a seeker starts a call to each relay in `relay.relays` that has no tunnel. That cures the test, and the rest of the simulation passes.
In four runs of the seed, whose relay is a 1.9.5, the stall ended within 7.3 s of the restart.
It was not kept yet, as that call crosses the relay's own. A second tunnel to a Nebula relay has [lost data](renewal-behind-a-nebula-relay-loses.md) and [made 1.9.5 panic](nebula-relay-panics.md), so it must first be tried on each real release.

**Test.** `TestHostBehindARandomPortNATIsReachedByARelayThatItHasNotCalled`, in `internal/sim`, is an expected failure.
