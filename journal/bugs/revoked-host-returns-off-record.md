# A revoked host was adopted with an earlier key

**Found by** a model, in [a review of the fleet](../fleet-review.md).

**How it showed.** After `fleet revoke`, the machine joined with a token and an earlier key, whose certificate `nebula-cert` had signed and not kept. It was renewed from then on.

**Cause.** `revoke` marks the keys on record, and adoption took any other that the CA had signed.

**Fix.** A key that is not on record is refused at a revoked host's address. A copy of its certificate in the CA's directory overrides that.

**Left over.** Hosts block by fingerprint, as Nebula does, so they admit such a certificate until it expires. At another address it can still be adopted.

**Test.** `TestARevokedHostDoesNotReturnWithAKeyThatIsOffRecord`.
