# Group counters missed what a tunnel carried last

**Found by** reading (K30). The manual admitted it.

**How it showed.** What a tunnel carried between the last scrape and its end was in no group's counters. One that began and ended between two scrapes was not counted at all.

**Cause.** The ledger knew tunnels only from statuses, which list each peer's present one.

**Fix.** The mesh reports each tunnel's totals at its end, and the ledger remembers a tunnel until then. A status taken just before an end can be summed just after it,
so tunnels that end during a reading are not counted from it.

**Not done.** A list of ended tunnels in the status would have kept certificates after their tunnels, and needed a bound that a rare scrape could pass.

**Lost packets were still missed:** 50 lost, and 0 counted. The report of an end was a second, shorter description of a tunnel, which had no losses. It is now the same description that a status has.
That alone still counted 0, as there was a second cause: the ledger ignored every tunnel that ended before its first reading. It now counts from the start.

**What is left.** A peer's own series end with its last tunnel.

**Tests.** `TestGroupCountersIncludeATunnelThatEndedBetweenScrapes` and `TestGroupCountersIncludeTheLastLossesOfATunnel`, end to end, and `TestEachTunnelIsCountedOnceToItsEnd`.
