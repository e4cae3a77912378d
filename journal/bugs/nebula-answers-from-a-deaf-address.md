# A Nebula's address that only sends was never left (in part open)

> **Open: traffic stays down.** A Nebula can answer from an address that does not receive. Move its default route.

**Found by** the `ops3` tester, a model: `ops3-deaf-address-of-nebula-is-never-left`. b7a7fb0 has it too.

**How it showed.** A Nebula had two links, and the way to the first died. Nothing arrived for 30 s, though our tests reached the second and were answered.

**Cause.** Nebula leaves its source address to the kernel, so each reply came from the first address. A reply was matched to its test by that address.

**Fix.** In a search, a reply to a port from which only one test is out belongs to that test. Its source is then an alias of the tested address: replies from it count, and it causes no roam.
The port in use is left out, as other tests are answered there, and a wrong credit could move the tunnel to another host. The script stalls for 0.35 s. Variants with Nebula 1.6.1, five packets a second,
no recv_errors or a third, dead address stall for at most 0.6 s. The tunnel returns when the link mends.

**Failed attempt.** Allowing the roam once a search was overdue, in case the second address died. A pause of the Nebula then put the tunnel back on the deaf one. The search tries the alias instead.

**Still open.** A Nebula that answers no probes is tested at all its other addresses from the same four ports, so with two or more of those a reply fits several tests. Giving each address its own ports was rejected, by reading:
their order changes, and an address would be tried from more than four. An ACL that admits only the port in use has the same effect.

**Tests.** `TestTunnelLeavesANebulasLinkThatOnlySends`, in `e2e`. `TestTunnelLeavesTheDeafOneOfThreeAddressesWithNoProbes` is an expected failure.

## Replies from the other address counted as lost

The same tester moved a Nebula's default route to its second link for 0.5 s (`ops3-nebula-answers-from-its-other-address`). With nothing lost, the tunnel failed over, and often reported `lane_loss`.
Once that address had a record, a reply from it no longer answered a test of the path in use. A labelled reply to the port in use now does, unless the tunnel has just moved, when it may be a late one from the old path.
The script failed 2 runs of 2 before, and none of 4 after. `TestRepliesCountFromAnAddressThatThePeerOnceRoamedTo`, in `internal/compat`, shows it. The tester's case of two equal default routes has no script, and was not run again.

## A renewal or an upgrade forgot the alias

The `vlinks3` tester, a model, saw each lose 0.25 to 1 s, as the tunnel roamed back to the deaf address (`vlinks3-renewal-forgets-alias`). The alias now passes to the next tunnel and the next process, and the first address is still returned to once it works.
That alone mended only the upgrade. A new tunnel began at the source of the handshake's reply, and the old one, with no monitor, roamed there. The new one now joins the old, and neither follows the primary's alias.
The script's three variants lose nothing. Both cases of `TestTunnelStaysOffANebulasLinkThatOnlySends` (e2e) fail if the alias is not passed on.
