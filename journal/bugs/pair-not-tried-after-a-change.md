# A Laneway pair stalled for 6 s when a link was renumbered, or a dead one was plugged in

**Found by** a tester, which is a model: `hosts-renumbered-link` and `hosts-dead-link-plugged`.

**How it showed.** Nothing passed until a new handshake replaced the tunnel, though a way was open all along.

**Cause.** The way that worked was not among the pairs. A second address on the primary path's link was never paired, even once the kernel preferred it.
And a tunnel made on a host with one link is held to none, so it followed the kernel onto the dead link, while the way by its own link counted as the same pair.

**Fix.** When the kernel's choice of source moves away from the primary path's, the new source makes a pair. When the kernel would begin to take a path off its source's link, the path is held to that link,
and lanes prove the new one before they move.

**Rejected.** Always pairing the kernel's choice would take lanes off a service address that was called on purpose. Holding every path once a second interface appears would move 900 tunnels whenever Docker starts.

**Tests.** `TestALinkIsRenumbered`, and "a backup is plugged in" in `TestNothingIsSentWhereItIsForbidden` (e2e).
