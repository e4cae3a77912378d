# After a renewal, a host went back to its link that only receives

**Found by** the `vlinks3` tester, a model: `vlinks3-renewal-roams-to-mute-link`. Promise C4. Release b7a7fb0 did not show it.

**How it showed.** A tunnel between Laneways had left such a link. That host's renewal lost up to 0.7 s, in 9 runs of 17.

**Cause.** The new tunnel came up on a pool port of the peer's, where the old base was. The peer's next packet came from its listen port to our first address, and the roam took both ends untested.

**Fix.** A roam that changes only the peer's port, but would take another of our links, is tested first, as one [to an address that was given up](renewal-returns-to-a-deaf-link.md) is.

**Cost.** Such a roam takes a round trip longer.

**Rejected, by reading.** Taking the peer's port and keeping our address. A NAT may give the peer another port for each of ours.

**Test.** `TestRenewalBesideALinkThatOnlyReceivesLosesNothing` (e2e). It depends on chance, and failed 2 runs of 4 before.
