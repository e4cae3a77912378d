# Good datagrams were dropped as too old, or as late, for the order in which sockets were read

**Found by** the `packets` tester, a model. Scripts: `packets-relayed-bursts-too-old`, `packets-relay-to-nebulas-late`,
`packets-paused-receiver-of-nebula-too-old`, `packets-paused-relay-too-old`. Promise B7.

**How it showed.** With no fault, bursts to four hosts through one relay lost about 40% as `too_old`, and a relay dropped thousands of frames
for Nebula as `late`. A pause of 1 s lost all but the last 8,128 datagrams from a Nebula, or on a hop.

**Cause.** Nebula's session has one counter for its messages, its data and all its relay frames. The listen port sorts these into several
sockets, by type and by index. Whichever socket was read first moved the one replay window past the others' backlog. A relay also took a
frame for late if any datagram of the hop had passed it, though each entry's own frames were in order.

**Fix.** `order.Windows` has a window for each class that can reach a socket of its own: messages, lighthouse messages, and data by index
modulo the number of sockets. The tag covers type and index, so a copy meets the window that saw the first. An upgrade hands over each
class, and keeps the number of sockets. The single window of an older release seeds every class, and an older release is given one that
refuses everything up to the highest counter. A relay compares a frame only with its own entry's newest, which is handed over too.

**Not chosen.**
- One socket for all of a session: inherited sockets keep their sorting program, and tests would queue behind data.
- A window for each relay entry: 256 MiB for a full table, and an entry that is made again would admit copies.
- Only a high-water mark for each class: Nebula's threads reorder within a class, so a backlog would still lose some.

**Wrong turn.** The first handover wrote a session that had seen only messages in the old form. The successor seeded the data class from
it, and refused the backlog after all. The seed of unused classes is saved as well.

**Later losses** by two of these scripts on a busy machine fit [a network that reorders](veth-reorders-beside-rps.md).

**Cost.** 1 KiB for each class that a tunnel uses: one more for a Nebula peer, and up to one for each socket for a hop.

**Tests.** `TestOrderInWhichARelayReadsItsSocketsDropsNothing` and `TestMessageThatIsReadFirstLeavesABacklogFreshAcrossUpgrades`, in `internal/plane`.
Both also send every datagram again, the second after each of four upgrades.
