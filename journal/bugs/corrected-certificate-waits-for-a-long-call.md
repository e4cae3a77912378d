# A corrected certificate waits for a long call to end

Open.

**Found by** the `vloss4` tester, a model, in one run. Promise O13.

**How it showed.** With `handshakes.retries: 30`, a certificate that replaced a refused one took 47 s to be offered. With the default it takes 9 s.

**Cause.** The call under way has the earlier certificate, and [the renewal waits for it to end](failed-renewal-waits.md). Thirty retries last 46.5 s.

**Attempts.**

- A new message 1 within the same call failed `TestCertificateThatComesDuringAFailingCallIsOfferedNext`, which drops all of that call.
- Ending the call and beginning another passed that test and the one below. It was not kept, nor tried on a real Nebula. It forgets a message 1 whose reply may be on its way,
  and Nebula sends on a tunnel as soon as it has answered. So it would risk lost packets at default settings, to shorten a wait at a raised one.

**Test.** `TestCorrectedCertificateDoesNotWaitForALongCall`, in `internal/sim`, expects the failure.
