# Open: early data is delivered late if Nebula has gone back to its old tunnel

**Found by** the `wrelays3` tester, a model: `wrelays3-early-data-comes-seconds-late`. Promises B2 and N4.

**How it showed.** A Laneway renewed while the replies of a Nebula 1.11.1 with a lower address were dropped for 2 s. At 100 datagrams a second, 53 to 84 were delivered out of order, in 3 runs of 5.
With aef924b it was 8 to 26, in 4 of 5.

**Cause.** What comes before a reply is read is kept, and opened as if it had just arrived. A tunnel's first data takes the top rank, though the old tunnel has since delivered later data.

**Not tried,** for lack of time. The tester proposes to stamp each kept datagram, and to drop those that came over 250 ms before the last data on the peer's other tunnel.
By reading, that needs the kernel's times: a host that is behind can read the old tunnel's backlog long after the new one's data, which must then be kept.

**Test.** `TestEarlyDataOfATunnelThatNebulaHasLeftIsNotDelivered`, in `internal/plane`, is the expected failure.
