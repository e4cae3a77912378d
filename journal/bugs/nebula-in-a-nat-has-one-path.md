# Open: a Nebula behind a NAT cannot leave its path

**Found by** `record-chaos --seed 515939`, the script of the `record` tester, a model. Promises B4, N6.

**How it shows.** With seven paths of eight dead, a Nebula 1.9.5 behind a port-preserving NAT exchanged nothing with its peer or its relay for 20 s, until the faults ended. In the simulation, one dead or narrow path is enough.

**Cause.** Nebula has one socket, and sends only to our listen port. Its NAT admits only that port's replies. The record has 55 datagrams from those two hosts reaching the NAT by the one live path, and no answer.

With 1.6.1 the direction that works can stop too, from when we call it again: after 0.8 s by a relay, or 5.6 s directly. It keeps one tunnel, and drops the old one as it answers.
If its way to the relay works, that call restores both directions, for the loss of a round trip.

**Why it is open.** No datagram of ours can open another path. Nebula would have to be told to punch toward a pool port, and it takes that only from its lighthouse, which names the addresses that we have reported.

**Tried,** in the simulation: reporting three pool ports too. In 50 runs a dead path then stalled the flow for 7 s, and a narrow one for all of the 9 s watched.
By reading, a search would also have to ask the lighthouse at once, wait out `punchy.delay` and then try just those ports. That was not built: every caller would send
four handshakes in place of one, and could settle on a pool port.

**Test.** `TestNebulaInANATLeavesAFaultyPath`, in `internal/sim`, an expected failure.
