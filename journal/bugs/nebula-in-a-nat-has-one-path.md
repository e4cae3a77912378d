# Partly open: a Nebula behind a NAT could not leave its path

> **Open: traffic stays down.** A NAT that changes ports can hold a Nebula on a dead path. Give it two Laneway lighthouses and `punchy`.

**Found by** `record-chaos --seed 515939`, the script of the `record` tester, a model. Promises B4, N6.

**How it shows.** With seven paths of eight dead, a Nebula 1.9.5 behind a port-preserving NAT exchanged nothing with its peer or its relay for 20 s, until the faults ended. In the simulation, one dead or narrow path is enough.

**Cause.** Nebula has one socket, and sends only to our listen port. Its NAT admits only that port's replies. The record has 55 datagrams from those two hosts reaching the NAT by the one live path, and no answer.

With 1.6.1 the direction that works can stop too, from when we call it again: after 0.8 s by a relay, or 5.6 s directly. It keeps one tunnel, and drops the old one as it answers.
If its way to the relay works, that call restores both directions, for the loss of a round trip.

**Why it was open.** No datagram of ours can open another path. Nebula would have to be told to punch toward a pool port, and it takes that only from its lighthouse, which names the addresses that we have reported.

**Tried,** in the simulation: reporting three pool ports too. In 50 runs a dead path then stalled the flow for 7 s, and a narrow one for all of the 9 s watched.
By reading, a search would also have to ask the lighthouse at once, wait out `punchy.delay` and then try just those ports. That was not built: every caller would send
four handshakes in place of one, and could settle on a pool port.

**Fix** (`compat/opening.go`, `mesh/nebula_nat.go`). That is now built, without its cost. When a search has tried other ports in vain, the host reports seven pool ports, asks for the peer, and takes the ports back 60 ms later.
It probes from them after 1.2 and 1.8 s. Any lighthouse will do, Nebula's too. "Only a change to Nebula could end this" was wrong.

**Cost.** Three messages to each lighthouse, 14 probes and seven sessions in the peer's NAT, once in 3 s while a sheltered Nebula is silent. A host that asks for us in those 60 ms dials the pool ports too.

**What is left.** Either NAT may change ports. The punch then comes from a port that we do not learn, as punches are discarded unread. It also takes a lighthouse, other than this host, and a `punchy.delay` of under 1.7 s.

**Tests.** `TestNebulaInANATLeavesAFaultyPath` passes 200 seeds, and `TestNebulaInANATIsLedOffADeadPath` three real releases. `TestNebulaInANATThatChangesPortsLeavesADeadPath` is an expected failure.

**Tried for a NAT that changes ports.** For 3 s after a request, a punch from the peer's address to a port that we had named drew a probe. The simulated flow then resumed, but after 3.7 s, and a real 1.6.1 answered after 2.4 s.
Nebula 1.9.5 and 1.11.1 failed the same test, which allowed 15 s. That was not traced, and the change was not kept.

## Fixed: NATs that the addresses do not show

A tester (a model) found that no opening was asked for if the Nebula's own address was in 100.64.0.0/10, or an allow list hid it. And a host with ten addresses listed the ports past the ten that Nebula keeps.

Addresses were the wrong evidence. An opening is now asked for unless a probe from another port has been answered, which also covers a stateful firewall. A tunnel in use sends up to three such probes to find out. The ports come first in the report.

**Cost.** A paused Nebula that sends no recv_errors is asked to open too.

**Tests.** `TestNebulaInANATLeavesADeadPathThoughItsPrivateAddressIsRuledOut` and `TestNebulaInANATLeavesADeadPathToAHostWithManyAddresses`.
