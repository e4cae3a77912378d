# An authority at a new address waited for a lighthouse that could not find it

**Found by** a tester, which is a model. Script: `ledger-moved-authority-waits-for-ever`.

**How it showed.** With two lighthouses, telling one the address, as the manual says, was not enough.

**Cause.** The other learns it from a policy, and none was signed until it had answered.

**Fix.** Two seconds after one ledger is merged the authority publishes, though it grants nothing. Gossip carries the address. `fleet status` names who is missing.

**Tried or considered.** An address appended to the gossip's announcement would be unsigned, and 0.2.0 lighthouses would ignore it.

**Cost.** An old database can sign, so hosts [guard against a policy that goes back](higher-serial-drops-a-revocation.md). Those of 0.2.0 do not.

**Test.** `TestAnAuthorityThatHasMovedSaysSoWhileItWaits`.
