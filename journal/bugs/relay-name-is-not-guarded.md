# Any token could take the name of a relay that had lapsed

**Found by** a model, by reading.

**How it showed.** The rules named an ephemeral host as a relay or lighthouse. Once it was forgotten, any host could join under its name, and got its role when the rules were next published.

**Cause.** `checkName` guarded the names in firewall rules. Those of lighthouses and relays are resolved to addresses, and survive only in the rules' text.

**Fix.** It reads that text too.

**Test.** `TestTheNameOfARelayThatHasLapsedIsGuarded`.
