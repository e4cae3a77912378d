# A slow resolver kept a name from being advertised

**Found by** the `peers2` tester, a model: `peers2-advertised-name-times-out`. b7a7fb0 has it too.

**How it showed.** With DNS answers after 300 ms, a host behind a port forward could not be called for all 40 s watched. Nebula 1.11.1 in its place could at once.

**Cause.** `static_map.lookup_timeout` also limited the names in `lighthouse.advertise_addrs`. Nebula gives those no limit.

**Fix.** Such a question goes on, and a later round takes its answer, within 5 s. Waiting for it was rejected: with a dead resolver that would hold up the host's own addresses and the lighthouses' names.

A first fix missed a name that `static_host_map` has too (`vsteady-advertised-name-also-static`). Names that are only there keep the limit, as in Nebula 1.11. Nebula 1.6.1 has none, and the manual now says so.

**Test.** `TestSlowAdvertisedNameResolvesAndHoldsUpNoOther`, in `internal/lighthouse`.
