# Early data was delivered late if Nebula had gone back to its old tunnel

**Found by** the `wrelays3` tester, a model: `wrelays3-early-data-comes-seconds-late`. Promises B2 and N4.

**How it showed.** A Laneway renewed while the replies of a Nebula 1.11.1 with a lower address were dropped for 2 s. At 100 datagrams a second, 53 to 84 were delivered out of order, in 3 runs of 5.
With 12 Nebulas it was 1,166, against 52 with b7a7fb0, so [keeping early data longer](early-data-is-swept.md) had turned loss into reordering.

**Cause.** What comes before a reply is read is kept, and opened as if it had just arrived. A tunnel's first data takes the top rank, though the old tunnel has since delivered later data.

**Fix.** A kept datagram is dropped as `late` if it was read over 250 ms before the last data on the peer's primary. In one run with those 12 Nebulas, 5 were then out of order, and 1,111 were lost, where b7a7fb0 lost 1,356.

**Left.** A return within those 250 ms [still reorders](closed-tunnel-takes-the-top-rank.md), which is the likely cause of the 5.
By reading, a host that is 250 ms further behind on the old tunnel's socket than on the new one's drops early data that it could have delivered.

**Test.** `TestEarlyDataOfATunnelThatNebulaHasLeftIsNotDelivered`, in `internal/plane`.
