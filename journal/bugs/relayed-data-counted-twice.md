# Relayed data counts twice in a host's totals (open)

**Found by** the `record2` tester, a model: `record2-relayed-data-counted-twice`. b7a7fb0 has it too.

**How it shows.** 1,000 datagrams through a relay read 2,016 in `totals` and `laneway_packets_total`, at both ends.

**Cause.** The totals are the sum of all tunnels, and the tunnel to the relay counts the frames. Its failover goes by those counts.

**Not tried.** A second counter of the host's own frames, to be subtracted. That is more work for each relayed batch, and the groups' series would no longer add up to the total.

**Test.** `TestRelayedDataCountsOnceInTheTotals`, an expected failure.
