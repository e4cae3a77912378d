# A corrected certificate waited for a long call to end

**Found by** the `vloss4` tester, a model, in one run. Promise O13.

**How it showed.** With `handshakes.retries: 30`, a certificate that replaced a refused one took 47 s to be offered. With the default it took 9 s.
Another tester, a model, met it in plain use (`policy-demotion-cuts-busy-host-off`): in 10 of 345 changes of groups, a peer's close beat the new certificate, and the host called with the blocked one for 5 s.

**Cause.** The call under way has the earlier certificate, and [the renewal waits for it to end](failed-renewal-waits.md). Thirty retries last 46.5 s.

**Attempts.**

- A new message 1 within the same call failed `TestCertificateThatComesDuringAFailingCallIsOfferedNext`, which drops all of that call.
- Ending the call and beginning another passed that test and the one below. It was not kept, nor tried on a real Nebula. It forgets a message 1 whose reply may be on its way,
  and Nebula sends on a tunnel as soon as it has answered. So it would risk lost packets at default settings, to shorten a wait at a raised one.

**Fix.** A reload begins a new call beside each that offers an earlier certificate. The old one sends no more, but takes its reply for 3 s, or until the new one has ended.

**Cost.** One more handshake for each call that is under way at the reload. A call that a busy peer had booked loses its turn.

**Tests.** `TestCorrectedCertificateDoesNotWaitForALongCall` and `TestCallWithABlockedCertificateTakesUpTheNextAtOnce`, in `internal/sim`.
`TestCertificateThatComesWhileAReplyIsOnItsWayLosesNothing` guards against the second attempt's risk, with the simulation's stand-in for Nebula.
