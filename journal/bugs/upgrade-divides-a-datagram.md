# An upgrade lost the fragmented datagram that it divided

**Found by** a model's reading of the fields that an upgrade leaves behind, and then shown on daemons by the model that fixed it. Script: `loss-fragments-across-upgrades`. Promises B2, C4.

**How it showed.** Four flows sent bursts of 60 kB datagrams over paths of 1 to 41 ms. 14 upgrades of the sender lost 7 datagrams. Every fragment arrived, and no drop was counted.

**Cause.** Only a first fragment has ports, so each queue remembers them for the later ones. That table was not handed over. If the old process stopped in the middle of a datagram,
its successor sent the rest as another flow, on the base. Linux gave the datagram up once 64 other fragments had passed between the two parts. In a thinner flow it would be completed after later ones.

**Fix.** The table is handed over, as `State.Fragmented`. An earlier release sends none, so the upgrade from it still has the bug.

**Wrong guesses.** The lead named the rate cap's queue, but that is emptied before the state is saved. The receiver has such a table too, which is still left behind, so its successor writes
the rest of a divided datagram ungathered. That lost nothing in 51 upgrades of the receiver, 14 of them on a link that was slow enough to divide most datagrams.

**Test.** `TestDatagramThatAnUpgradeDividesKeepsToItsFlowsLane`, in `internal/plane`.
