# Early data that was kept across an upgrade came out of order

**Found by** a developer, a model, by reading. Script: `loss4-upgrade-reorders-early-data`. Promises B2 and N4.

**How it showed.** A Laneway renewed while six Nebulas' replies were dropped for about 4 s, and was upgraded meanwhile. In three runs 263 to 487 of their datagrams were delivered out of order. With no upgrade none was.

**Cause.** [Early data is dropped](early-data-comes-late.md) if the old tunnel has carried data long after it came. The handover did not say when it came, so the successor delivered it all.

**Fix.** Each datagram's age is handed over. In three runs none was out of order. 316 to 369 were lost, and 224 in the one run with no upgrade, whose replies were dropped for less long.

**Test.** `TestEarlyDataKeepsItsAgeAcrossAnUpgrade`, in `internal/plane`.
