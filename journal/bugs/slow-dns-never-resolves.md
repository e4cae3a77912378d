# A name in `static_host_map` never resolved behind a slow resolver

**Found by** a tester, a model, that compared us with Nebula 1.12's source. Script: `field-slow-dns-never-resolves`.

**Cause.** A lookup had 250 ms, as in Nebula up to 1.11. A changed name also waited up to 30 s, however many handshakes failed meanwhile.

**Fix.** The default is 5 s, and a name is looked up again whenever its host is queried for: as a handshake starts, at its fifth try, and when its tunnel falls silent. That happens at most once a second for a name.

Raising the default alone was rejected, by reading. Lookups ran in rounds, so one dead name would have held up every other, and the list of local addresses, for 5 s. Each name now has a goroutine, which also removed the special path for slow advertised names.

**Unlike 1.12,** "no such host" keeps the last answer. A stale address costs a handshake, and none costs the lighthouse.

**Tests.** `TestSlowAdvertisedNameResolvesAndHoldsUpNoOther` and `TestASoughtHostsNameIsLookedUpAgain`.
