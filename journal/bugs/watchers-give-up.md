# One failure ended a watcher or a repair for good

**Found by** a tester, which is a model: `hosts-watchers-give-up` and `hosts-ipv6-not-put-back`. A reviewer, also a model, found the third watcher and the lost marks by reading.

**How it showed.** After one second with no free descriptor, the daemon neither followed its links nor repaired its device, and the next change of address cut the host off.
After IPv6 was switched off and on for the device, its IPv6 address never came back.

**Cause.** `nic.Watch` and `WatchRoutes` returned at their first error, and nothing started them again. A repair was tried only at an event, and switching IPv6 on raises none that counts.
A failed listing of the links gave an empty `Set`, which knew nothing of `lanes.links.never`.

**Fix.** Each tries again every second: to listen, to list, and to repair while a fault lasts. Meanwhile the last list of links holds.

**Cost.** One look at the device each second while it has a fault.

**Tests.** `TestWatchOutlastsAFullTableOfFiles` (package nic) and `TestARepairThatFailsIsTriedAgain` (package tun).
`TestAFullTableOfFilesLiftsNoBanAndEndsNoWatcher` (e2e) has the two that were found by reading. It was written after their fix, and fails with either fault put back.
Listings that a change interrupts have [a file of their own](partial-netlink-listings.md).
