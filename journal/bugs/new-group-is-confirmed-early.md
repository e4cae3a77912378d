# `fleet groups` counted a host that lacked its new group

**Found by** a tester, which is a model. Script: `policy-new-group-is-confirmed-early`.

**How it showed.** It said "2 of 2 hosts" up to 10 s before the host had the certificate.

**Cause.** A gain changes no policy, so nothing woke the host's request, and the tally went by the serial.

**Fix.** A change to a host's row wakes its request, and the tally waits for it to report that certificate.

**Test.** `TestAHostHasItsNewGroupWhenTheCommandReturns`.
