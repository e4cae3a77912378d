# A responder threw away the tunnel that its caller had chosen

**Found by** a tester (a model): `ledger-dual-stack-first-contact-loses --swap`.

**How it showed.** A host called a peer's IPv4 and IPv6 addresses at once. If it read the two replies in the other order, all its data was dropped for 0.4 s, or for 6.4 s with `send_recv_error: never`.

**Cause.** The caller sends on the tunnel that it completes last. The responder removed every older unconfirmed tunnel as soon as a newer one was confirmed.

**Fix.** It spares one whose reply left within a second of the newer one's. That is confirmed in turn or runs out its 15 s, and the spare is retired as after any renewal.

**Cost.** None.

**Test.** `TestCallsToTwoAddressesOfAHostLoseNothingIfTheRepliesSwap` lost 34 packets and needed a third handshake, on 10 seeds of 10.
