# Over IPv6, a backup link served behind a route that refuses

**Found by** the model that mended [marked links](marked-link-hides-unnumbered-ones.md).

**How it showed.** A `blackhole` default route had a metric between those of two links. The worse link was still a backup over IPv6, though not over IPv4.

**Cause.** A link is ranked by a look-up that names it. IPv4 stops at a refusal on the way. IPv6 puts such a route on `lo`, and passes over it like any other link's.

**Fix.** Each look at the rules also lists the IPv6 routes on `lo` that refuse, and `metric` stops at one that ranks between the kernel's choice and the link's route.

**Rejected.** A look-up by `lo`. It gives an error and no metric, so a last-resort `unreachable` route would have barred every backup.

**Cost.** The kernel walks its IPv6 tables at each look, off the packet path. That took 40 ms with 200,000 routes.

**A regression, mended.** It [made an equal of a backup with a source rule](refusal-promotes-a-backup.md).

**Wrong guess.** That a blackhole next-hop object acts alike. With one behind both links, the kernel itself refuses the look-up by the second.

**Test.** `TestNoLinkServesBehindARouteThatRefuses` (package nic). Eight of its IPv6 cases failed before.
