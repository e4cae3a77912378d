# A peer that lost its group kept its connections

**Found by** the `guards` tester, a model. Script: `guards-demoted-peer-keeps-flows`. Promise S4.

**How it showed.** Inbound `tcp 2222 group: admin`, with the usual `outbound: any`. The peer was renewed without the group. New
connections were refused, but the open one ran on: 100 reads of 100, 14 s later. A reload or an upgrade that removed the rule did the same.

**Cause.** When an entry's own rule had gone, `Check` treated the flow as unknown. The server's next segment matched `outbound: any`, so the
flow was entered again with this host as its opener, and the peer's packets passed as replies. Nebula does the same after a reload.

**Fix.** If a flow has lost its rule and the other direction has one, the entry stays, with its opener and its old grant. The opener's packets
are refused. The other side's pass by their own rule and prolong the entry. Only a packet that cannot be a reply (a bare SYN, an echo request)
opens the flow from the other side. Both directions are treated alike. Where neither has a rule, the entry goes as before.

**Wrong turns.**
- The tester's "revoked" state refused both directions, which would refuse what a rule allows.
- A first draft let any SYN through to the old cases. The demoted peer's own SYN then reached `default`, which removed the entry, and our next
  segment reopened the flow. The test sends that SYN in each round.
- `TestFirewallDifferential` compares our firewall with a real Nebula's across reloads, so it had to learn the difference. Its Nebula run has
  the twin see every packet as an opening one, and expire an entry that it refuses. A first try looked 24 h ahead for that, and failed at rule set
  48, whose TCP timeout is 49 h. The generator, its seed and Laneway's run are as they were.

**Two regressions,** which the `verify1` tester, a model, found in the first fix. Both came of trusting an opener that was only a guess.
- `verify1-tightened-inbound-freezes-own-connection`: after a swap from Nebula the server spoke first, so our own connection counted as inbound, and froze when inbound was narrowed.
- `verify1-lost-rule-shuts-new-flows-fragments`: all later fragments between two addresses share one entry, which was barred as if it were one flow.

Such an entry is marked as guessed, and is not barred. The model test had copied the new rule, and so agreed with both bugs. The same tester called the differential test weaker for
its adjustments, so its Nebula run also asks an unadjusted firewall, which must agree on every later fragment and every check of addresses.

**Cost.** A UDP flow that has lost its rule stays shut while this host keeps sending on the same ports, as nothing marks a datagram as the
first. Its outgoing packets take the slow path.

**The connection first seen midway,** after our restart, 12 idle minutes or [an upgrade from an earlier release](upgraded-connection-is-cut.md). The peer's connection to our port 22 and ours
from port 22 give the same segments, and going by port numbers would freeze NFS clients. So the firewall asks the kernel whether the port has a listener. It asks when a guessed inbound flow loses its rule, and
when we speak first on a connection that the peer may open. A connection of ours that is made from a listening port, and first seen midway, now freezes if that port loses its inbound rule.

**Still open.** A gateway cannot ask about the hosts behind it, and a listener may have closed. A peer that was demoted before the connection was first seen keeps it too, if our server speaks.
Barring that was rejected: a program that calls from its listening port, with no inbound rule, looks the same, and would freeze at every restart.
`TestADemotedPeerLosesAConnectionFirstSeenMidway` shows the case with no listener, as a known bug.

The `vsmall` tester, a model, showed three more cases on real daemons.

- Our own call from a listening port does freeze, where b7a7fb0 and Nebula carry it (`vsmall-own-call-from-listening-port-freezes`). The question to the kernel was kept, as a demoted peer that keeps its login is worse.
  Sparing connections between equal ports was rejected, since a peer chooses its source port. `TestOurCallFromAListeningPortOutlastsThatPortsInboundRule` is an expected failure.
- The lookup names no device, so it misses a listener that is bound to one (`vsmall-demoted-despite-listener`). Passing the device's index is left to try.
- A flow that is inherited as a guessed outbound one is renewed without the lookup (the same script, with `--upgraded`). Asking there too is left to try. Neither of these two has a test of its own.

**Tests.** `TestAListenerTellsWhoOpenedAConnectionFirstSeenMidway`, `TestAFlowThatLostItsRuleIsNotReopenedByItsReplies`, `TestOurOwnSYNOpensAFlowThatLostItsRule`,
`TestAConnectionFirstSeenMidwayLastsWhileEitherEndCouldOpenIt`, `TestALostRuleShutsNoOtherFlowsFragments` and `TestAgreesWithModel`, in `internal/firewall`.
