# Partial listings from the kernel passed for whole ones

**Found by** CI, where `TestAnUnnumberedLinkBehindTheKernelsChoice` failed by chance, and by a tester that is a model: `strain-ipv6-system-routes-go-missing`.

**How it showed.** The test listed the links just after making 23 veth pairs, and took "results may be incomplete" for a failure.
With 1,000 IPv6 routes through the overlay, adding one while unrelated routes changed left 12 to 365 of them carrying nothing, until the next reload.

**Cause.** A netlink dump takes several reads, and resumes by counting entries. Each caller had its own answer to a dump that a change interrupts: some acted on the part,
some dropped it, and Go's `net.Interface` calls never say. An IPv6 route dump is not even flagged. The kernel starts its walk again, and skips as many nodes as it has given.

**Fix.** Package `nldump` makes every listing, for the daemon, the commands and the lab. It repeats one until it is whole, and gives an error and no entries if the changes go on for a second.
A listing of routes is whole only if no IPv6 route event came meanwhile. After 20 that are not, it returns what any of them saw. Links are looked up by name or index, with no dump.
The route watcher also looks again when any device loses an IPv4 address, since older kernels remove the routes that have it as their source without an event.

**What failed.** The first fix kept each route that a disturbed listing lacked, unless an event had named it. Under steady changes the event socket overflowed during the listings,
the deletion's event was lost, and a deleted route stayed for as long as the changes went on. The union needs no events, and is shorter.
Taking two equal listings for whole was rejected by reasoning: skips fall at the ends of reads, so two can skip the same entry.

**Cost.** While IPv6 routes change without a pause, a look at the routes takes 20 listings. While addresses do, and there are more than one read holds, the last list of links stays in force.

**Tests.** `TestOnlyAWholeListingIsReturned`, `TestAChangeOfAnIPv6RouteInterruptsAListingOfRoutes` and `TestIPv6RoutesAreKeptWhileOthersChange`.
`TestAnInterruptedListingIsRepeated` replaces a test that accepted a partial list with an error.
