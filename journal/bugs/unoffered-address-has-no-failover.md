# An address that had left the peer's Hello got no failover

**Found by** a tester (a model): `core3-unoffered-address-has-no-failover`.

**How it showed.** A peer gained a second IPv6 address, or reloaded with a `local_allow_list` that left its address out. When the port pair in use later died, a flow stalled for 6.6 s, until a new handshake.

**Cause.** An address that leaves the offer was taken to be gone, even that of the primary path. The search then had no pair to draw from.

**Fix.** From a search's second round, the primary path's pair is usable again, at the highest cost (`readmitPrimary`). The script's stall is 0.3 s.

**Not done.** Giving it that cost at once. A peer that has really lost the address would then keep our lanes on it until the base had moved.

**Test.** `TestDeadPathToAnAddressThatIsNoLongerOfferedIsLeft` failed before.
