# A restarted lighthouse denied running hosts

**Found by** the `clients` tester, a model: `clients-restarted-lighthouse-denies-live-hosts`.

**How it showed.** After a clean restart, 59 of 64 lookups failed, for the 59 s until the host next reported. The resolver took NXDOMAIN as final, and never asked the second lighthouse. Nebula 1.11.1 does the same.

**Cause.** Names were only in memory, and "not heard of" was answered as "does not exist".

**Fix** (`dns/store.go`). The names are kept in the state directory, with their certificates, and judged afresh at each query. For 2 minutes after any start, a name with no record gets SERVFAIL. An upgrade hands on what is left of that time.

| Not chosen | Why |
|---|---|
| The file alone | It lacks hosts that came while the lighthouse was down, or just before a crash |
| SERVFAIL alone | With one lighthouse, lookups still fail |

**Cost.** The file is rewritten when names change, at most every 2 s and at 100 kB/s. A mistyped name gets SERVFAIL for those 2 minutes.

**A wrong turn.** The first fix took an empty state directory for a new network, and said NXDOMAIN at once, as Nebula does. Another tester, a model, showed that a lighthouse which replaces a Nebula or 0.2.0 looks the same, and denied running hosts for 59 s (`v4-migrated-lighthouse-denies-live-hosts`). `TestDiscoveryByDNSOnALighthouse` had asked for that NXDOMAIN, and now asks it only of Nebula.

**Limit.** A host that is not in the file, and reports less often than every 2 minutes, is denied until it does.

**Tests.** `TestARestartedLighthouseDeniesNoHost`, `TestStoredNamesAgeOnlyOnceTheirHostsHaveLeft`, `TestALighthouseWithANewDiskDeniesNoHost` and `FuzzStoredNames`.
