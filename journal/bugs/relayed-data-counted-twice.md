# Relayed data counted twice in a host's totals

**Found by** the `record2` tester, a model: `record2-relayed-data-counted-twice`. b7a7fb0 has it too.

**How it showed.** 1,000 datagrams through a relay read 2,016 in `totals` and `laneway_packets_total`, at both ends.

**Cause.** The totals were the sum of all tunnels, and the tunnel to the relay counts the frames. Its failover goes by those counts.

**Fix.** That tunnel counts the host's own frames apart. Its figures and its failover include them, and the totals do not. Frames that a relay passes on count as before.

**Rejected.** Subtracting a second counter from the totals. A reading between the two additions would make them fall, which Prometheus takes for a restart.

**Cost.** On a relayed host, the peers' and groups' series add up to more than the total.

**Test.** `TestRelayedDataCountsOnceInTheTotals`, in `internal/sim`.

**The same in `status` and `top`.** The `ops3` tester, a model, saw them show twice the host's rate (`ops3-status-doubles-relayed-rate`). Their sum now leaves out relayed peers. `TestTheHostsRateCountsRelayedDataOnce` shows it.
