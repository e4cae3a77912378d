# Open: a relayed Nebula's tests of the direct path count as loss

> **Open: status misleads.** A relayed Nebula's tests of the direct path count as a loss of 0.1% for each of our addresses.

**Found by** a tester, a model: 6 packets counted as lost from a relayed Nebula, with no loss on the relayed path.

**How it shows.** All of 4,000 pings through a relay were answered by a 1.11.1, and status showed 4 packets lost, or 0.12%. With its `counters.try_promote` at 100 that was 40, and at 100,000,000 none.

**Cause.** Every `counters.try_promote` packets, a relayed Nebula sends a test to each of our addresses (`TryPromoteBest`), under the tunnel's own counter. The direct path drops them. Loss from a Nebula is the gaps in that counter.

**No fix was built.** A counter that never came says nothing of its datagram's kind or route.

| Option, by reasoning | Why not |
|---|---|
| Forgive one in a thousand | The share depends on that host's setting, and on how many addresses it has for us. It would hide as much real loss |
| Count the gaps in the relay's frames | Those number only the last hop |
| Count nothing for a relayed Nebula | It would hide a lossy relay |

**Test.** `TestARelayedNebulasDirectTestsAreNotCountedAsLost` is an expected failure.
