# Open: a Nebula and its relay that renew together can cost a second of our data

> **Open: packets are reordered or lost.** Packets are lost if a Nebula and its relay renew together.

**Found by** a developer, a model, in simulation, while looking for [another bug](untimed-tunnel-ends-its-drain-early.md). Promise C4.

**How it showed.** With 150 ms in each hop, we lost 200 packets to a relayed Nebula, which is 1 s of the flow, in six seeds of ten. The relay's renewal alone lost none.
A real 1.9.5 and a Laneway relay then renewed together 20 times. Once, we dropped 207 datagrams as `late`.

**Cause.** The relay's renewal moves our entry, so data is held for a drain. That drain is never answered. After a round trip and 400 ms the way is taken for dead, and what was held is discarded.
Where the test or its reply is lost has not been traced. The tunnel between the relay and the Nebula is being replaced just then.

**No fix was tried.** One to try is to repeat a drain's test, as a later one follows the same data.

**Test.** `TestFarNebulaAndItsRelayRenewTogether`, in `internal/sim`, is an expected failure.
