# Two rejecting hosts bounced resets for ever

**Found by** the `guards` tester, a model. Script: `guards-reset-storm`. Promises S2 and C2.

**How it showed.** With `inbound_action: reject` at both ends, a reload removed an outbound rule while a refused connection was being retried.
368 resets a second still crossed 20 s after the last program had ended. Nebula does the same.

**Cause.** `AppendReject` answered a reset with a reset, although the section of RFC 9293 that it cites says not to.

**Fix.** A segment with RST gets no answer. One Laneway end is enough to stop the exchange. ICMP errors were already left unanswered.

**Test.** `TestRejectStaysSilent` in `internal/packet`. `TestFirewallDifferential` confirms that a real Nebula does answer.
