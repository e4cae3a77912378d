# Lanes through a relay

Eight transfers through a relay got 12% of eight paths. All frames of a hop shared Nebula's one key, counter, lock and path. Reports did not cover them,
so probes followed them, and a second MTU search tried their length. One relayed ping cost 12 control datagrams.

## The designs

Only the last was built.

| Design | For | Against |
|---|---|---|
| The ends choose a port pair on each hop, as a source route | No state for flows at the relay | An end cannot see the far hop's NAT or paths. A search has 8 × 8 pairs of paths to try, and each relayed pair repeats it |
| Frames are sprayed over a hop's lanes, and the ends sort them | The simplest relay | One replay window spans all paths |
| Frames are streams, with a window on each hop | A loss is repaired in one hop's round trip. Nebula ends would gain too | The relay keeps every byte until it is acknowledged, and queues when the second hop is slower. It cannot see which frames are TCP's, so UDP would wait for repairs. Streams [cost a fifth more CPU](repair.md#the-cost-is-the-cache), at the host that all pairs share |
| **The ends have lanes, windows and repair. Each lane's frames are one flow on each hop** | See below | A repair takes the whole round trip. A pair with a Nebula at one end is one flow |

- **The relay has no queue.** It sends what it reads. A slower second hop shows at the sender as delay or loss, and the sender's window answers that.
- **Nothing waits for a repair that did not before.** The sender knows which packets are bulk TCP.
- **No replay window spans two paths.** A hop's move of a channel is a flow's move, with its marker and guard. So the ends' leg sees one path, in order.
- **Each hop is searched once**, by the two hosts that can see it, for all the pairs that share it, and within one budget of NAT sessions.
- **Striping needs nothing new**, as the ends' lanes are ordinary ones.
