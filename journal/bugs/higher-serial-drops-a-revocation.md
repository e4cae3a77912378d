# A higher serial from an old database undid a revocation

**Found by** a model, which read the fleet's code for the causes of other bugs.

**How it showed.** Only in a test. A restored database can sign past a host's serial before it has been handed back a revocation, and gossip brings that policy to the host.

**Cause.** A host replaced its blocklist with that of any higher serial.

**Fix.** A revocation cannot be undone, so a host keeps each entry that leaves the list, on disk too. The last 65,536 are kept. They are left out of the blocklist's digest and count, or `LanewayBlocklistsDiffer` would fire for hosts of different ages.

The rest of a policy can go back too. One that comes by gossip with older rules, a retired CA, a CA missing, or an entry gone before its date, is not adopted. The host takes its blocklist and the authority's address, and keeps its own policy to hand back.
What the authority sends in answer to a host is adopted, since it has accounted for that host's policy. So a wrong clock cannot make a host refuse for good.

**Wrong turns.** We meant to drop an entry once its certificate had ended. But 0.2.0's policies give no dates, and a wrong clock would drop entries early. A bound needs neither.

**Cost.** Up to 4.4 MB of state, in a field that 0.2.0 ignores.

**Tests.** `TestAHigherSerialUndoesNoRevocation`, `TestAPolicyFromAnOldDatabaseOnlyRevokesUntilTheAuthorityHasSeenTheHosts` and `TestTheOldestKeptRevocationGoesFirst`.
