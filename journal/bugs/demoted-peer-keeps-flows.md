# A peer that lost its group kept its connections

> **Open: someone is let in.** With no conntrack, a peer that loses its group can keep an idle connection from Nebula's or 0.2.0's time. Blocklist it.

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
from port 22 give the same segments, and going by port numbers would freeze NFS clients. So where this host speaks first, or only the outbound rules allow such a connection, the firewall asks the kernel whether this host accepted it.
It did if the port has a listener, the connection has a socket, and that socket was not given its port by `bind`. Linux clears `SOCK_BINDPORT_LOCK` when it clones a listener, and `INET_DIAG_BC_AUTO` filters on that flag.

A first fix asked only for a listener. The `vsmall` tester, a model, showed three faults in it on real daemons, and each script now passes.

- Our own call from a listening port froze when that port lost its inbound rule (`vsmall-own-call-from-listening-port-freezes`). Sparing connections between equal ports was rejected, since a peer chooses its source port.
  For fear of that freeze, a peer that was demoted before the connection was first seen had been left alone (`figures-demoted-after-restart`).
- The lookup named no device, and so missed a listener that was bound to one (`vsmall-demoted-despite-listener`).
- A flow that was inherited as a guessed outbound one was renewed without the lookup (the same script, with `--upgraded`).

The second fix asked only once the inbound rule was lost, which was a step back, as the `vguard3` tester, a model, showed (`vguard3-demoted-gateway-keeps-connection`). The peer kept its connection if the listener was closed
just then, or if it called from behind a gateway. `TestAServerThatSpeaksFirstIsKnownFromThenOn` covers both.

**What asking costs.** 21 µs on the packet path for each such connection, when it is first seen and after each change of rules or certificate. Only a dump can filter on the flag. That took 1.6 ms with few sockets, so it is made
only for a port with a listener, and kept for a second. By its source, a kernel without `tcp_diag` runs modprobe for every question, so one empty dump decides whether to ask at all.
No such kernel was at hand. Asked about SCTP, which it lacks, the test kernel gives the error that is looked for.

**Rejected, by reasoning.** `tcpi_bytes_acked` counts only a caller's SYN and needs no dump, but the totals to compare it with count failed sends too, as there are during a restart.

**A forwarded connection,** to a host behind a gateway or to a container, has no socket to ask about. But any NAT runs conntrack, which keeps a connection for five days, so that is asked first. It also outlasts a closed listener.
We first rejected it, since conntrack too guesses at a connection that it picks up midway. It marks those `IP_CT_TCP_FLAG_BE_LIBERAL`, though, and they count as unknown.
A question took 25 to 29 µs, or 40 to 47 µs if it went on to the sockets, over 1,000 calls for each address family on a busy machine.

**Where the kernel knows nothing,** the firewall fails closed. An entry notes whether the peer could have opened it, whoever spoke first.
If the peer's new certificate loses that right, it loses the connection. The price is that a forwarded call to that peer freezes, if it was first seen midway and the peer's old rule covered its source port.
A change of our own rules bars no such flow, as that would bring back the first regression above on every gateway. The model test has learned this rule.

**On a host with no conntrack** two cases were left: a forwarded connection that is first seen after the demotion, and one whose listener has closed, which looks like any call.
So the firewall notes each server that answers a peer's SYN, with no expiry. Where the kernel cannot tell, a connection between that peer and that server is the peer's. The notes outlast upgrades and restarts, in the state directory's `history`.

Two ideas were dropped, by reasoning. Barring every unknown connection to a port that some inbound rule covers would freeze idle NFS mounts wherever admins may reach any port.
Storing each peer's lost certificates would do the same to those peers, and miss a change of our own rules.

`TestFirewallDifferential` failed on the first version, which trusted a note at this host's own address with no socket. That could freeze a masqueraded call, so a note now decides only for a server behind the host, and only once the peer has no rule.
One verdict of its 10,668 still changed: a reply on such a connection, after the peer's rule had come back and the outbound one had gone. The test's model of Laneway now keeps the notes as the daemon does, and its count of verdicts unlike Nebula's went from 249 to 250.

It costs a map lookup for each accepted connection, and a write every 10 s while new pairs appear. Of more than 32,768 pairs, a random one goes.
A connection that only Nebula or 0.2.0 saw opening has no note, unless that peer has called the server again. The blocklist ends those.

For those we built a narrower form of the first dropped idea: an unknown forwarded connection is the peer's if an inbound rule names that very port for other peers, and Linux does not call from it.
It shut port 22, but `TestFirewallDifferential` went from 250 verdicts unlike Nebula's to 253, with no peer demoted, and a rule with `port: any` stayed open. It is a guess by port numbers, so it was taken out.

**Tests.** `TestADemotedPeerLosesAConnectionThatWasIdleMeanwhile`, `TestADemotedPeerLosesAConnectionFirstSeenMidway`, `TestTheKernelTellsWhoOpenedAConnectionFirstSeenMidway`, `TestAServersRepliesOpenTheGatewayThatTheyLeaveBy`, `TestAFlowThatLostItsRuleIsNotReopenedByItsReplies`, `TestOurOwnSYNOpensAFlowThatLostItsRule`,
`TestAConnectionFirstSeenMidwayLastsWhileEitherEndCouldOpenIt`, `TestALostRuleShutsNoOtherFlowsFragments` and `TestAgreesWithModel`, in `internal/firewall`. `TestAcceptedTellsAServersConnectionsFromItsCalls`, `TestAcceptedKnowsTheConnectionOfAListenerThatHasClosed` and `TestConntrackTellsWhoOpenedATranslatedConnection`, in `internal/nic`, ask the real kernel.
