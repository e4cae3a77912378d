# A host that had been called through its relay could not call back

**Found by** the `mixed` tester, a model. Scripts: `mixed-relayed-host-cannot-call-its-caller-back`, `mixed-renewal-never-reaches-relayed-caller`. Promises C7, O13.

**How it showed.** Only the sheltered host listed relays, as is usual. Another called it once, and from then on only answered. After an outage of 13 s, or the end of one of
two relays, nothing passed until the caller spoke again. A renewed certificate never reached the caller either.

**Cause.** A dial tried only the relays that the *peer* lists.

**Fix.** A peer that lists none, and whose tunnel is relayed, is called through our own relays. A dial that times out passes that on to the next one within a minute, so it lasts for as long as
there is something to send.

**Test.** `TestHostThatWasCalledByItsRelayCallsBackThatWay`, in `internal/sim`. Its outage and its dead relay fail without the fix. Its clean stop and its renewal pass either way, and only the scripts show those.

## After a restart

That fix, and [the one for a silence](idle-spoke-is-lost-for-good.md), rest on memory of the last tunnel. A restarted host has none, and nor has one that speaks first.

**A wrong guess.** Trying our own relays for every host that lists none was first rejected, as it would send scans and calls to dead hosts through the relays. But a lighthouse has no address for those.

**Fix** (`considerOwnRelays`). A dial for data whose peer has an address, and has been silent there for 1.5 s, also goes by our own relays. The peer's call to us would take the same way, so no new pair is relayed.
It still tells the peer that it needs a tunnel, so a scan of ports goes ahead. A lighthouse, one of our relays, and a host that has queued our call are only dialled directly.

**Not chosen.** Storing the ways on disk, which does nothing for a first contact.

**Cost.** The relays are asked for a static host that is down, and for any other until its lighthouse has given it up.

**Tests.** `TestRestartedHostCallsBackByItsRelay` never resumed before. `TestCallToAnUnknownAddressAsksNoRelay` holds the bound.
