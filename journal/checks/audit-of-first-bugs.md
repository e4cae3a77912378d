# An audit of the bugs that were to be fixed first

After da8302b, 50 open bugs were classed as wrong answers, or losses by our own choice, and 15 more were listed beside them. Each was to end fixed with a test, or with a failed attempt written down. Someone else was to try to break each fix.
A model that wrote none of those fixes checked that. A script compared each bug's file with the tests in the tree, and the model read the open ones. It undid no fix, so that a test failed before rests on the file's word.

All have a file, but for `close-strands-relayed-nebula-1-10`, a duplicate of [another](../bugs/close-costs-nebula-its-relay.md). Every file names tests, and every Go test that they name exists. [One](../bugs/missed-push-of-a-shorter-blocklist.md) has an alert's test instead.
The wrong advice for relayed pairs, which a newcomer reported, has no file that the audit found. Its test is `TestVerdictOnARelayedPairNamesTheRelayAndNoSettingThatIsSet`.

## Ten are still open, in whole or part

| Bug | The attempt that is written down |
|---|---|
| [slow-flows-land-on-a-lossy-path](../bugs/slow-flows-land-on-a-lossy-path.md) | Three causes are fixed, and two designs for the rest failed |
| [closed-tunnel-takes-the-top-rank](../bugs/closed-tunnel-takes-the-top-rank.md) | The main cause is fixed, and [two rules for the rest](../nebula-tunnel-order.md) failed. It can still deliver out of order |
| [lossy-link-is-not-left](../bugs/lossy-link-is-not-left.md) | Fixed but for a quiet Nebula, where three versions failed |
| [moves-lose-on-starved-cores](../bugs/moves-lose-on-starved-cores.md) | Fixed for TCP transfers. For other flows a longer wait failed, and resending broke the counts of loss |
| [lasting-loss-beside-full-queues](../bugs/lasting-loss-beside-full-queues.md) | Lane windows did not cure it. Pacing does in simulation, but at a rate that the host cannot yet learn |
| [relays-renewal-loses-with-nebula-1-6](../bugs/relays-renewal-loses-with-nebula-1-6.md) | A hold cured only one direction |
| [nat-with-no-way-to-ask](../bugs/nat-with-no-way-to-ask.md) | A keep-alive that asks for an answer failed |
| [search-fills-a-paused-nebulas-socket](../bugs/search-fills-a-paused-nebulas-socket.md) | No cap on probes ended the loss |
| [withdrawn-hop-loses](../bugs/withdrawn-hop-loses.md) | Cut to 10 ms. Returning to the kernel's hop failed |
| [veth-reorders-beside-rps](../bugs/veth-reorders-beside-rps.md) | Fixed between Laneways. The same wait for a Nebula broke two simulations |

## Attempts to break the fixes

Other models read [the replaced tests](test-audit.md#trust-configuration-and-the-status), and ran [drawn and aimed faults](fault-check-gate.md) against the gate and the peer's record.
Several files record what such a tester then broke, such as [the blocklist's folder](../bugs/blocklist-behind-broken-folder-link.md), [the restored directory](../bugs/restored-directory-readmits.md),
[the late gateway](../bugs/late-gateway-takes-its-flows-back.md), [the forbidden link](../bugs/never-link-carries-for-a-moment.md) and [reserved ports](../bugs/pool-takes-reserved-ports.md).

**For most single fixes, a search of the files by keyword found no such attempt.** The journal shows them by area, and a fix that held left no note.
