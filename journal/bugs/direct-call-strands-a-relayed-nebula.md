# A direct call stranded a relayed Nebula

**Found by** a tester (a model) that was given the fix for [Nebula drawn to a one-way path](nebula-drawn-to-a-one-way-path.md): `verify4-blind-test-cuts-relayed-nebula-for-good`.

**How it showed.** We could reach a relayed Nebula directly, but it could not reach us. Traffic stopped for good at the first blind test, after 62 s, while we made a new tunnel every 0.63 s.
If we made the first call, the pair never connected. Nor do two Nebulas.

**Cause.** Each message 1 went both directly and by relay. Nebula answers the relayed copy, so the handshake completes, but it keeps the direct copy's source as our address and sends all else there.

**Why it was missed.** The simulation's Nebula is our own code with the marks off, and it recovered. The script that ran a real one ended at 30 s, before the blind test.

**Fix.** While the tunnel with a Nebula is relayed, a call goes by relay alone for 200 ms and two round trips (`relayFirst` in `mesh/dial/dialer.go`). That covers renewals too.
A first call still goes both ways. Its tunnel is relayed and silent, and the next call mends it.

**Cost.** If the relay has failed, direct calls begin about 0.3 s later.

**Test.** `TestNebulaThatCannotAnswerDirectlyIsCalledByItsRelay` in `e2e` failed before with 1.6.1, 1.9.5 and 1.11.1. The script passes, also with `--we-call --peer 1.9.5`.

## The blind test's stall

That test still stalled such a pair for 0.9 to 1.1 s, after a minute and then ever more rarely. Nebula answers only two things at the address that they came from without proof of a key: an unknown index, which it may be told to ignore,
and a handshake, whose source it keeps. All that is sealed moves it. So a dead way back cannot be told from `send_recv_error: never` without moving it.

| Option | Outcome |
|---|---|
| Check the tunnel right after the blind test, and call after 160 ms | Tried in simulation: the stall fell from 0.8 s to 0.18 s. Not kept. It still loses, and a relayed pair with a longer round trip would make a needless handshake, which with 1.6.1 loses data |
| Test only while the pair is idle | A busy Nebula that sends no recv_errors would stay on its relay |
| Test a spare tunnel, which Nebula roams apart | Not built. Every busy relayed pair would pay a handshake for each test, and 1.6.1 keeps no spare |
| Send a relayed Nebula no blind test | Chosen. `TestNebulaIsNotDrawnToAPathThatWorksOneWay`, in `internal/sim`, has no stall and no handshake in 10 minutes |

**Cost.** A Nebula that sends no recv_errors now leaves its relay only by its own test, which it sends after every 1,000 packets, as toward a Nebula. Our probes open a NAT for that.
If we called it, it learns our addresses only at its query after 5,000. Real 1.6.1, 1.9.5 and 1.11.1 were then still relayed after 3,000 datagrams, and direct after 7,500, with none lost. If it sends little, it stays relayed, and loses nothing.
The blind test stays for a direct tunnel with a better address, since a test on the old path brings that back.
