# A ping's entry admitted the peer's pings

**Found by** the `guards` tester, a model. Script: `guards-ping-admits-requests`. Promise S4.

**How it showed.** With no inbound ICMP rule, host 1 pinged host 2 once. Host 2 pinged back with the same identifier, and 5 of 5 were answered.
Nebula 1.11.1 does the same, but the manual promises that the entry admits only its own replies.

**Cause.** The key has the identifier and not the type, so a request looked like a reply.

**Fix.** `packet.Parse` marks the messages that Linux answers, echo and timestamp requests. Against an entry's opener such a packet needs a rule
of its own, also when it comes through another gateway. Putting the type in the key was not an option: keys are handed over as they are in an upgrade.

**Cost.** Each ping takes the slow path, with its shard's lock.

**Test.** `TestAPingAdmitsNoPingBack` in `internal/firewall`.
