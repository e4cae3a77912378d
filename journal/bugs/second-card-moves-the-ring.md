# Traffic on a second card reordered flows on the first

**Found by** a tester that is a model: `strain-second-card-moves-the-ring`.

**How it showed.** A host with cards of 8 and 2 rings sent UDP to Nebulas by the first, and pinged others by the second. About 900 of 24,000 datagrams arrived out of order.

**Cause.** A send socket [keeps one ring](../transmit-rings.md) whatever the destination, and peers on both cards shared sockets. `netdev_pick_tx` chooses and stores a new ring when a card lacks the one on record.

**Fix.** A send socket serves one card. A path that is held to a link names its card. For any other the kernel is asked, once for each pair of addresses until the links change.
A host with one link asks nothing. The sockets of a link that has gone are free for the next, and an upgrade hands each socket's card over.

**Rejected.** Going by the source address needs no lookup, but a host may answer by one card from another's address, or have its address on `lo`.

**Cost.** On a host with several links, a map lookup for each batch, a route lookup on a data thread for each new destination, and up to one more descriptor for each port and link.

**Test.** `TestNoSendSocketServesTwoCards`.
