# A host that had been called through its relay could not call back

**Found by** the `mixed` tester, a model. Scripts: `mixed-relayed-host-cannot-call-its-caller-back`, `mixed-renewal-never-reaches-relayed-caller`. Promises C7, O13.

**How it showed.** Only the sheltered host listed relays, as is usual. Another called it once, and from then on only answered. After an outage of 13 s, or the end of one of
two relays, nothing passed until the caller spoke again. A renewed certificate never reached the caller either.

**Cause.** A dial tried only the relays that the *peer* lists.

**Fix.** A peer that lists none, and whose tunnel is relayed, is called through our own relays. A dial that times out passes that on to the next one within a minute, so it lasts for as long as
there is something to send.

**Not done.** Trying our own relays for every host that lists none. That would send each scan and each call to a dead host through the relays, and relay pairs that never asked for it.

**Left.** After a restart, the host has no way to that peer, as with Nebula. After a silence [it now has](idle-spoke-is-lost-for-good.md).

**Test.** `TestHostThatWasCalledByItsRelayCallsBackThatWay`, in `internal/sim`. Its outage and its dead relay fail without the fix. Its clean stop and its renewal pass either way, and only the scripts show those.

**Still open.** `TestRestartedHostCallsBackByItsRelay` shows what is left, as an expected failure.
