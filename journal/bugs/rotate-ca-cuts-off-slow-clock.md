# A new CA cut off a host whose clock was slow

**Found by** a tester, which is a model. Scripts: `t3-rotate-ca-cuts-off-slow-clock`.

**How it showed.** A server that was 20 minutes slow confirmed the new CA, and then refused every renewed peer.

**Cause.** By its clock their certificates had not begun, and the authority did not know its time.

**Fix.** Hosts report their time. `rotate-ca` stops after the first stage for one that is over 5 minutes slow, and `fleet status` names it, since any renewal meets the same refusal. Hosts of 0.2.0 and Nebula report none.

**Tried or considered.** Backdating further would only move the limit.

**Test.** `TestANewCAStopsForAHostWhoseClockIsSlow`.
