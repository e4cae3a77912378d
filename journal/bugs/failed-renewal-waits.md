# Partly open: a renewal that timed out waited 30 s or ended its tunnel, and status denied the tunnel

> **Open: packets are reordered or lost.** A renewal loses packets if only its replies are dropped.

**Found by** the `record2` tester, a model, in three chaos runs. `leads-renewal-times-out` repeats it. Promises O13, O29.

**How it showed.** After a cut had outlasted a renewal's handshake, the tunnel kept the old certificate for 28 s more. Meanwhile `status` said "Cannot make a tunnel to" a peer that answered pings.

**Cause.** Attempts were always 30 s apart, which suits a peer that refuses the certificate, but not a short fault. The `handshake` problem did not look at whether there was a tunnel.

**Fix.** `status` says "Cannot renew the tunnel to". It still warns, as the peer may be refusing the new certificate.
The second attempt comes after 10 s if the peer has been heard since the first, and has not sent on a tunnel whose reply we lacked.
A silent peer is called after 30 s, 1, 2, 4 and 8 minutes. Only then is its tunnel tested, and ended.

**Undone.** Gaps of 10, 20 and then 30 s mended the wait, but lost data, as the `vleads` tester, a model, showed. The second attempt tests the tunnel, so a 27 s outage ended that of an idle Nebula, which then lost up to 14 s (`vleads-renewal-in-outage-ends-tunnel`).
With 30 s it took an outage of about 48 s. And each attempt whose replies alone are dropped costs about 8 s of Nebula's data, with either gap (`vleads-unanswered-renewal-loses`).
The same tester saw 2 datagrams dropped as `late` when a renewal lands on a path 20 ms shorter, which is not traced.

**A wrong start.** With every packet cut, the script often passed before the fix: a tunnel that is itself in doubt is called again at once. It now cuts only handshakes.

**Cost.** After a renewal, an idle peer that has gone keeps its tunnel for 16 minutes rather than one, and `status` warns after each attempt. One that comes back and stays idle can wait 8 minutes for the new certificate.

**A regression,** found by the `wrelays3` tester, a model (`wrelays3-corrected-certificate-waits`). The longer gaps outlasted the certificate that had failed, so a corrected one could take minutes to reach idle peers.
The count of attempts now begins again with each certificate: `TestAnotherCertificateDoesNotWaitOutTheLastOnesFailures`.
That missed a certificate that came during a failing call, as the `clients4` tester, a model, showed (`clients4-corrected-certificate-joins-refused-call`). Its first attempt only joined that call, so it took 20 s.
It was made to wait for that call to end, and now [has a call of its own](corrected-certificate-waits-for-a-long-call.md): `TestCertificateThatComesDuringAFailingCallIsOfferedNext`.

**Still open.** Nebula sends on a tunnel as soon as it has answered, and its keys cannot be had without that answer. So while only its replies are dropped, no attempt can be free of loss.
A Nebula that is paused for longer than an attempt lasts can answer it too late, and lose a round trip: 5 datagrams after a pause of 52 s, where it was 70. So can any idle peer after an outage of over 15 minutes.

**Tests.** `TestRenewalThatTimesOutIsSoonRepeated` and `TestRenewalDuringALongOutageLeavesAnIdlePeerItsTunnel`, in `internal/sim`, failed before. Three beside them hold the later rates. `internal/doctor` has a case for the words.
`TestRenewalWhoseRepliesAreDroppedLosesNothing`, in `e2e`, is an expected failure. So is `TestIdlePeerLosesNothingAfterARenewalHasGivenItUp`, in `internal/sim`, which loses 0.17 s.
