# A route that was new at an upgrade was not installed, and its traffic left unencrypted

**Found by** a tester, which is a model: `upgrade-new-route-not-installed`.

**How it showed.** An entry added to `tun.unsafe_routes`, for a prefix that the host already had a route to, and applied by `upgrade`. Its traffic
went on leaving by the underlay, even after a reload. `status` did warn.

**Cause.** A newly wanted route replaces any other, and one that was wanted before is only added, so that an operator's replacement stays. A successor
took its own config for what was wanted before.

**Fix.** `Setup.Routes` carries the old list.

**With no list.** 0.1.0 and b7a7fb0 hand over none, and the kernel cannot tell a new route from one that the operator has replaced. A reviewing model advised
leaving both alone then, as before. The successor takes both for new instead. That mistake undoes once what any restart undoes, and the other leaks plaintext for good. Routes
that are on the device keep what the operator has changed in them, and the overlay's own networks are never new.

**Tests.** `TestUpgradeKeepsNamesAndInstallsOnlyNewRoutes` and `TestHandoverFromAReleaseAndBack` in `e2e`. The second builds both releases from this repository's history, and hands over from each and back, under load.
