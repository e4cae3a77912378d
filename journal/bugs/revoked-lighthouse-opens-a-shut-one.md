# A revoked lighthouse opened one that was shut

**Found by** a tester, a model, at 8ea72d74. Script: `v-fleet-revoked-lighthouse-opens-a-shut-one`. It came with 7767084a.

**How it showed.** While south was off, west became a lighthouse, was cut off, and was revoked with another host. South started with no authority and no other lighthouse, and admitted both.
A second tester, also a model, opened an ordinary starting host by sending it one recorded datagram of west's: `v-last-replayed-directions-open-a-host`.

**Cause.** West's old [directions](../fleet-directions.md) named it, so south admitted it and took its policy. That made west one of south's lighthouses, and west still claimed to be confirmed. A signature proves that a host was once a lighthouse, not that it still is.

**Fix.** Directions name no lighthouses, and open no gate.

**Not chosen.** Admitting west without counting its word. West itself would still reach south, and south would stay shut all the same.

**Cost.** [A lighthouse that missed another's arrival](lighthouses-refuse-each-other.md) keeps the fleet shut again.

**Test.** `TestDirectionsAreAnsweredButAdmitNobody`.
