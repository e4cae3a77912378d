# A restarted lighthouse denied running hosts

**Found by** the `clients` tester, a model: `clients-restarted-lighthouse-denies-live-hosts`.

**How it showed.** After a clean restart, 59 of 64 lookups failed, for the 59 s until the host next reported. The resolver took NXDOMAIN as final, and never asked the second lighthouse. Nebula 1.11.1 does the same.

**Cause.** Names were only in memory, and "not heard of" was answered as "does not exist".

**Fix** (`dns/store.go`). The names are kept in the state directory, with their certificates, and judged afresh at each query. For 2 minutes after a restart, or any start with no state directory, a name with no record gets SERVFAIL. An upgrade hands on what is left of that time.

| Not chosen | Why |
|---|---|
| The file alone | It lacks hosts that came while the lighthouse was down, or just before a crash |
| SERVFAIL alone | With one lighthouse, lookups still fail |

**Cost.** The file is rewritten when names change, at most every 2 s and at 100 kB/s. A mistyped name gets SERVFAIL for those 2 minutes.

**Open.** An empty state directory is taken for a network's first start, at which an unknown name gets NXDOMAIN, as from Nebula (`TestDiscoveryByDNSOnALighthouse`). A lighthouse that is added or rebuilt looks the same.
A host that is not in the file, and reports less often than every 2 minutes, is also denied until it does.

**Tests.** `TestARestartedLighthouseDeniesNoHost`, `TestStoredNamesAgeOnlyOnceTheirHostsHaveLeft` and `FuzzStoredNames`. `TestALighthouseWithANewDiskDeniesNoHost` is an expected failure.
