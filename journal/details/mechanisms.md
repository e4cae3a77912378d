# Thresholds and special cases of 0.2.0

These add to [the architecture](../../docs/architecture.md), which has the terms and diagrams. They are not kept up to date. The code is the authority.

## Threads

Every TUN queue and socket is a source, and waits in an epoll set. A worker takes ready sources in turn, and carries one batch of each from
read to write. There are four queues and two receiving sockets for each core, and at least as many as for 8 unless `GOMAXPROCS` is set. Cores are counted by the affinity, the CPU quota and `GOMAXPROCS`,
and a low `routines` lowers both numbers. Handshakes, control messages and punches each have one more socket on `listen.port`, so that data cannot crowd them out.
What GRO has joined goes to the socket of its first datagram. Data that so reaches the wrong one is set aside until its own has caught up, and so is a close (`plane/astray.go`).

- **As few workers as keep up.** Waking a thread costs as much as sealing 64 kB. A worker that has been busy for 1.5 ms calls another, and all but
  the last stop when they find nothing due.
- **What is due.** A source is due as soon as it has a packet. Only a lane whose datagrams come evenly, out of a standing queue, is left unread until the next tick of 0.8 ms.
  This coalescing fills its batches, and ends once gaps appear or its rate falls. The end of a slow, relayed stream reads at [every second tick](../relay-capacity.md). A stream's sender [may ask for it](../queued-chunks.md) too.
- **Other work.** Nothing spins under a CPU quota or while workers often lose their cores, and a spin yields at each step. On such cores a small host runs up to twice as many workers.
- **Sizes.** A flow's consecutive super-packets are cut anew, to fill GSO batches, and the receiver takes such a batch as one. Unless the host forwards from the device, from Linux 6.3 an IPv4 flow's share a write of up to 256 KiB.
- **Two pools.** Sources of bulk traffic and its acknowledgements have an epoll set and workers of their own, so light traffic never queues behind them.
- **One flow, several cores.** While at most four workers are active, a source with a backlog goes back into the set as soon as it has been read. Two workers then run
  the cipher side by side. The send, or the write to the device, goes through a `turn.Line`, which keeps the order. A worker spins briefly for its turn, unless it has only a short batch to send, and then leaves its batch to the other.
  A read of 200 KiB of a striped stream counts as a backlog.
- **Many flows.** A worker takes up to 32 short queues at once, and their packets share its sends, sorted by length as far as each flow's order allows. The receiver joins a flow's short super-packets
  into one write, with PSH on its last segment.
- **Without `CAP_BPF`** the device has one queue, because the kernel's own steering parts a flow from its fragments. Any number of workers share it.

A batch holds its queue's lock while it is stamped, its leg's while it is checked, and its flow's while it is written. Lanes share only the kernel's
lock on an epoll set. A flow takes the directory's lock when it starts or its tunnel or gateways change, and its tunnel's placement lock when it is reviewed.

Datagrams leave through sockets that only send (`udp/send_socket.go`). They are connected, so the kernel keeps each on one transmit ring whichever CPU sends, and a
leg and its probes use the same one. Lane data and probes have DF set. Messages, handshakes and relay frames in Nebula's form may be fragmented.

## The gate

A sealed packet is lost with its tunnel. So packets wait unsealed at their address's gate, ahead of pacers and rate caps, while no tunnel is known to work (`plane/gate.go`).
They then leave in order, within about 0.5 s. An open gate costs one comparison a packet.

| The gate is shut | Until |
|---|---|
| There is no tunnel | A handshake succeeds or times out |
| Our request has paused a Nebula relay | The relay answers, or the tunnel moves or ends |
| This process was stopped for 4 s, or has sent message 1 to a Nebula of 1.9 or older | The peer answers a test, the tunnel is replaced, or 8 s have passed (`mesh/validator.go`) |

## Order

A datagram's counter is a generation above a sequence number. The generation rises when a flow changes leg, so a flow's counters always
rise, and the receiver's guard delivers only those above the last. On a move by choice the sender puts a marker behind the flow's last
packet on the old leg, and the receiver holds the new leg's packets for it. The protocol has every case.

## Windows and repair

Between Laneway hosts, a heavy TCP flow of full packets crosses as a stream. Other flows never wait for it. A rate cap comes before it, and is charged for its repairs.

- **Queue.** Its packets wait unsealed at the sender, long ones in the buffers that they were read into. A leg serves its streams in turn, by bytes. A queue that stands has a packet marked or dropped (`window_queue`), which is all the congestion that TCP sees. On a short, clean path that happens at once, so most packets are sealed from the cache. The newest packet, and the start of a retransmission, are spared when it overflows.
- **Window.** Each leg has a `window.Controller`, which sets its pace and what may be in flight. Whichever thread has read a packet or an acknowledgement sends what that allows, and a timer on a grid of 0.5 ms sends the rest.
- **Repair.** A datagram is lost once a later one is acknowledged, after a wait if the path has been seen to reorder. Its bytes go again on the stream's present leg. Silence draws a probe. Reports still count the loss as the path's.
- **Moves** need no marker and lose nothing, off a dead path too, as the receiver orders a stream by its offsets.
- **End.** A stream ends when its flow turns light, when it has not advanced for 3 s, or when a new packet finds its oldest 1.2 s old, or sooner if that is TCP's second retry. Transfers also cross unrepaired while a peer's memory is nearly full, or an eighth of it if the hosts' cores are the limit.
- **Upgrade.** The receiver's streams, and each lane's pace, are handed over. The sender's streams send what they have queued, and begin anew.

## Relays

A relayed tunnel has lanes, windows and repair from end to end, but chooses no paths (`lanes/relayed.go`). Each lane's frames are one flow on each hop, which places, reports and moves it as any other.
A guard of their own keeps each channel in order, so the ends' legs see one path. The relay sends what it reads, and queues only under a rate cap.

## Striping

With `lanes.stripe` a stream has several legs. The receiver cannot tell that from moves, so nothing is agreed.

- **Which lanes** (`stripe`). All, while there are fewer transfers than lanes and some path is the limit. The scheduler counts a flow on each, so it parts them and adds more.
  Lanes that may share a queue or a policer are left out on trial, and stay out if goodput holds.
- **Which bytes** (`repair/subflow.go`). Each leg takes what its window allows, but skips what quicker legs can deliver first.
- **A silent leg** gives its flight to the others after one probe timeout, if they are answered.

Striped or not, a BBR transfer may wait before a lane that is under half as long as another, so that its least round trip suits them all (`stripe/floor.go`).

## Paths

Nothing tells a host which route a path takes, so `schedule` finds out which paths wait in one queue.

1. **Placement** (`place`) runs on the sending threads. A flow that gets 24 KiB ahead of about 4 Mbit/s, or 200 packets ahead of 2,000 a second, is heavy, and takes the lane
   with the least load. On long or full paths the rate is 16 times lower, and connections that begin together are heavy from their first full segment. Eight lanes open at the first heavy flow, when four flows begin together, or when light flows
   together pass 10 Mbit/s. They close 30 s after the last.
   A flow of small packets or of calls keeps to a quick lane instead.
2. **Probe trains** follow bursts of data. A queue is first in, first out, so a probe that overtakes another took another queue. Two that leave within 0.3 ms and are delayed together probably took the same.
   Each pair of candidate paths keeps a score. There are 18 candidates until they prove to lead to three queues or to policers, and then up to 8 for each flow or 4 for each queue.
3. **Worth** is the rate that a path would add for one more flow: all its capacity if it is free, and less for each flow that is in its queue, ours or another host's.
   Capacity is what a lane carried there, or else what a burst of probes shows, or else what this host's best lane carries to peers at that distance. A lane moves for a gain of 30%.
4. **Lanes that share a queue** part at once. Any other move waits for a *turn*, which comes at a random time and begins with a train, so that hosts do not all take the same idle path.
   In its turn a lane that waits far longer than on another path times a burst there, and moves if that is faster. Above 220 Mbit/s a burst cannot be timed, and the move is the test.
   Turns that gain nothing come less and less often, down to one a minute.
5. **More lanes** open, up to 64 unless `lanes.count` is set, while some lanes have several transfers and a candidate is free. Their paths must also hold most of those lanes back:
   by a queue for 160 ms, or by loss on half the lanes that recurs over 0.5 s with no path failing.
6. **The base** moves to the path with the least delay, so that light flows keep out of the transfers' queues. It first lets new transfers leave it, as BBR keeps the least round trip that it has seen.

## A path

| Step | Rule |
|---|---|
| Detection | A probe timeout is the round trip, its variation and 30 ms. Where no report covers a path, a probe is awaited as data is: when the peer's stream stops for 1.3 s, and when a lighthouse says that a silent peer seeks this host, on the tunnel to its relay if it has one |
| Search | Rounds double in length. They double in width too once the peer has shown a sign of life; until then they try 42 paths in all, the lanes' own among them. From the fourth round, the base may take another lane's path |
| Ports | Each takes a session in a NAT, so used ones come first, and `candidates` keeps to a bound. For 0.6 s a search keeps to about two for each lane, beside those that lose probes. If they find too few paths, the peer's pool ports are tried too |
| Loss | Probes tell a degraded path from a full one. It is left if it loses 5% more than the best of the peer's other paths, and as a dead path is if it then stops answering. Links are compared by the loss over all their paths |
| Path MTU | A lane moves after four full-size probes are lost in a row. If every path loses them, its MTU is found and packets are sliced to fit, unless plain loss could explain the result |
| MTU of relay frames | A relayed tunnel fits its first hop. A hop that frames fill searches for a path MTU above its device's, and cuts a longer frame into pieces |
| Hold-down | A failed path rests for 2 to 16 s. A spare that was silent through one rest ends the next by answering. For a minute, any path must answer for half a second before a lane moves to it by choice |
| Moves by choice | A path that was not validated in the last 2 s must answer 12 small probes and a full-size one. A steady flow of under 4 Mbit/s waits for that too, where it is or on the base, with the probes 20 ms apart |
| NAT bindings | A lane into a NAT gets a keepalive every 10 s, until 30 s after the last data. One with no answer for 14 s is `idle`, and takes no flow until its path has answered or been replaced, which the next heavy flow sets off |
| A sender that stays silent | The receiver keeps the tunnel, as it would not dial again. In case the NAT has a new mapping, it tests its own path each second, or once in 1/120 of the silence if that is longer. The lanes close after 30 s |

`path.WorstFailover` gives the longest that this takes for a given timeout and number of rounds. A test holds it under 3 s for chosen ones, and the promises list what lies beyond.

## A path to Nebula

Gaps in its counter show what the return path lost. The tunnel moves by a change of our source port or of either address. A search sends probes, so that the peer roams only once.
It sends tests if probes go unanswered, and before it takes another address, where any Nebula may be answering.

| Step | Rule |
|---|---|
| Tests | Every 150 ms, or every second if the data is light. Light data that is answered within a round trip stands in for 20 of 21. An idle tunnel that had data in the last 10 minutes is tested whenever another finds a dead path, 500 a second |
| Silence | Begins after two probe timeouts, and at least 180 ms. A move costs more than a lane's, so another path must answer eight probes while this one loses eight more tests. With light data and no path found dead in the last 10 s, a round tries one or two ports |
| Loss | Brings tests every 10 ms, or 50 if the data is light. Another path must answer 37 probes in a row, and there is no return for 5 minutes or until the tunnel is idle. A queue that the tunnel fills itself excuses the loss in its direction |
| Path MTU | Shows in the loss of our long probes, one of which follows each second of long data, or of only the peer's long datagrams. If a search fails, later ones also try without the MTU that the kernel has learnt. A test of over 16 bytes would crash Nebula 1.10 and older |
| A slow reader | Is paced. While data waits, a test goes each millisecond, and their loss, beyond the path's own, sets the rate |

Each tunnel has the `PathController` for its kind of peer, and any other machine changes its path by `Tunnel.Move`. Toward Nebula the mode decides how order is kept.

| Mode | Data on the old path |
|---|---|
| `AfterDrain` | Arrives first: nothing is sent until a test behind it is answered. With no answer the move becomes `Forced` |
| `Forced` | Is refused if it comes late: the counter skips 65,536, on the tunnels that this one replaced too |
| `Immediate` | There is none |

## Tunnels, dials and relay entries

A spare is closed only once the primary has been heard.
A silent peer may only be slow, so that dial asks the lighthouses and goes to its other addresses and relays. It goes to the same address after a recv_error, or 5 s.
A lighthouse that does not answer has its path checked, and is asked again.

A renewal is a dial beside a healthy tunnel. If it times out it is repeated after 10 s, and then every 30 s. A silent peer is dialled after 30 s, 1, 2, 4 and 8 minutes, and only then is its tunnel tested.
A dial that follows a `TimedOut` one begins in `Sent`, with the same message.

An entry ends with its relay tunnel, with its other half, when the table is full, or at an endpoint when it is idle and its target has no tunnel.
A tunnel that went through it moves to its successor, or ends. A busy one is then dialled by any other path.

### Nebula's quirks

`hostmap.Quirks` has one field for each. The last four are of 1.9 and older.

| Quirk | Nebula | So Laneway |
|---|---|---|
| `SinglePath` | Has one socket, and one path for both directions | Moves the whole tunnel, and keeps spares on the primary's path |
| `SendsNoReports` | Does not say what has arrived | Tests its path |
| `DeliversOutOfOrder` | Delivers whatever its replay window admits | Drains the old path or skips counters, for a move or a new tunnel |
| `RoamsOnAnyPacket` | Sends to the source of our last direct packet, even if it cannot reach it, and never returns to a relay | Probes a better path, and tests it once that is answered. Unless relayed, a test goes anyway after a minute, and half as often for each tunnel that this costs. Dials a relayed peer by relay alone for 200 ms and two round trips. After a reply from a pool port, tests an unconfirmed tunnel from the dialled port twice a second |
| `SendsBeforeConfirm` | Takes up a tunnel as it answers message 1 | Lets a dial linger, and repeats it from other ports and links unless data comes on the primary |
| `AnswersForOtherHosts` | Does so for a message 1 that was meant for another host | Sends none to the address of a busy one |
| `DropsDataOnRelayedHandshake` | Drops its own packets for a moment as it answers through a relay | Waits in `AwaitingBacklog` |
| `AdvertisesHandshakeSource` | As a lighthouse, hands out the source of the last message 1 | Sends a last copy on the tunnel's path |
| `HidesRestart` | Makes the same handshake after a restart | As its relay, tests the replaced tunnel every 250 ms if that is silent, and still sent frames or renewed. A recv_error ends the entries that have not moved. Four rounds that only the new tunnel answers end the busy ones. Their data then draws a recv_error with the inner index |
| `KeepsOldTunnels` | Keeps a tunnel until it gets a close, which it does not acknowledge | Repeats the close of one that was lost with its relay, or in our crash, until a recv_error confirms it. The daemon saves each close sealed |
| `RevertsToOldTunnel` | May go back to a replaced tunnel | Closes that after 250 ms, or once its entries have moved. A return puts the close off by 2 s |
| `LosesRelayOnClose` | In 1.10, may drop its relay to us on that close | Leaves it to drop the tunnel itself, where that could happen |
| `RequestsEntryOnce` | Asks once for a migrating entry | Waits in `AwaitingAck`, and keeps the entries for a target's other addresses |
| `UsesUnansweredEntry` | Sends with index 0 for good, if dialled through a relay that has not answered it | See `RelayIgnoresFirstRequest` |
| `FramesFollowPrimary` | Sends frames by its primary's entry as soon as it has one | Closes the replaced relay tunnel 250 ms later |
| `RelayPausesOnRequest` | As a relay, forwards nothing from a request until the target answers | Asks again only after silence, and holds data meanwhile |
| `RelayUsesFirstAddress` | As a relay, forwards by the entry of the sender's first address that has one | Makes a lapsed one again, as a second name |
| `DropsTunnelOnRehandshake` | Ends its tunnel as it reads message 1 | Shuts the gate until a test is answered |
| `RelayPanicsOnMigration` | As a relay, may panic if an entry migrates while it has the old tunnel | Has it confirm the close before any request |
| `RelayIgnoresFirstRequest` | As a relay, leaves the first request on a new tunnel unanswered | Sends it our response again before each handshake |
| `AcceptsLowCounters` | Always admits relay frames from its first replay window | Skips that window before the first frame |

### TCP's last segment

TCP that is new, or has just been silent, may have a timeout of seconds. For each such flow the plane keeps the last sealed datagram, its
*tail*, and a failover sends that again on the new path, so that TCP finds the loss at once (package `tail`). The bytes are the same, so the replay window admits one copy.
A tail that met a loss, or whose lane then left a path that was in trouble or proves to have lost data, also goes again, with back-off for 2.5 s, unless its flow sends more.
A tail is always a whole segment. One that does not fit the path MTU goes again in parts (`plane/repeat.go`).
Toward Nebula repeats are only for the data of a flow that resumed with data, as a retry does. One goes if a test that left 100 ms after it has been answered, and nothing of its connection has come.
A busy tunnel passes through Nebula's replay window of 1,024 sooner than that, so an unanswered retry after 400 ms of silence also goes again every 128 datagrams, up to seven times.
Such copies add at most an eighth to the data, and stop while a rate cap is full.
It also goes when a new tunnel replaces its own.

## Under load

An overloaded peer is as silent as a dead path, and probes make it worse. A probe counts as lost only once a later one to the same peer has been answered, so a peer
that is slow on every path loses none. All probing is paid from one budget for the host, in which failovers come first, then handshakes, then trains. Answers fill it for the first
two, and 0.8% of acknowledged data for the last. A host that nothing answers falls to 16 kB/s. While more than 8 Nebula peers are silent, their searches stay narrow.
One tunnel's failover shows the others that paths are dead. It pays for four searches, makes them wide for 10 s, and lets a crowd of light Nebula tunnels move without a trial.
A peer that has said "later", or a Nebula that was slow to answer a handshake, is taken to be busy for four times as long as that took, up to 5 s. Its searches then try one or two ports every 700 ms. Toward Laneway only the first two rounds are so narrow, and they are 350 ms apart. The wait also stands for the peer's delay until its first report, and a "later" keeps a tunnel that has drawn a recv_error from searching. Each test that a Nebula answers cuts the time left to four times its round trip.

A host with many peers asks them for less, by a delay in its reports (`lanes/load.go`, `lag.go` and `report_delay.go`). A tunnel that carries a fifth of the host's bytes counts as one of five, however many there are.

| When | Then |
|---|---|
| 20 tunnels are busy | Each reports every 40 ms, rising to 200 at 100 tunnels, and with a transfer to 320 at 160. Lanes open one for each transfer, and the scheduler runs about once in 2 to 18 s, unless its transfer is slow and any tunnel has just found an empty path. Loss that all share is not probed. Slow legs send [trains](../trains.md) |
| 32 of them have lanes, or the peer has 40 busy | A single transfer stays on the base, unless `lanes.stripe` is set |
| Many peers' control messages wait for over 30 ms, at either end | Timeouts grow by twice the excess, up to 700 ms, also on tunnels that the host relays. At 700 ms a search tries only one or two other paths in a round |
| A ping is answered | No report is sent, and the tunnel's driver is not stepped. The control goroutine hears of light traffic 20 ms later, in batches |

A handshake is repeated on Nebula's schedule, with the same message, and from half a second also from one pool port. It tries 60 more ports after 2 s only if there is data for that host, no lighthouse answers, one says that nobody else is calling it or a
path has lately been found dead, at most 16 hosts are silent, and the responder has not said "later". After that it is repeated once a second. A Nebula that a lighthouse says has many callers gets one copy in 450 ms. Copies beyond four are dropped before the queue.
If a lighthouse sees this host at a pool port, retries and hole punches leave from that one too. A Nebula lighthouse hands out the source of the last copy, so a handshake that used the pool is repeated on the new tunnel's path, up to three times, each after an answered test.
A responder that still gets copies also replies from pool ports, and from others for each handshake. While more than 8 tunnels are unconfirmed it adds only one port to a copy,
except for two Laneway initiators a second whose message 1 is under 3 s old.

Each turn of the control goroutine serves live tunnels' events first, and then a burst of handshakes, each from a bounded queue. Key
exchanges run on up to half the cores: replies before new handshakes, and base tunnels' before lanes', which are paced. A lighthouse answers queries on the threads that read them.
A turn fires at most 128 timers of each queue, and what concerns every tunnel takes many turns (`mesh/sweep.go`). Scale has the figures.

## Order, case by case

A path that has failed may only have stalled, so a move off it has a Marker too. Its Wait is the longest that ends before the leg's oldest unacknowledged
datagram is 215 ms overdue, or after that at most 32 ms. If a flow's last packet left before then, it also lasts until that is 127 ms old. A flow that has been silent for 1.5 s moves with no Marker and the shortest Wait, and after 4 s with none.

| Case | What keeps order | Lost |
|---|---|---|
| Base to lane, lane to lane, new path, rekey, relay to direct | New generation, Marker | Nothing |
| Failed path | New generation, Marker | Stragglers that outlast the Wait |
| A datagram is sent again on another path | The receiver waits at the gap before it, until nothing has come to fill that for 200 ms | What is still late |
| New base tunnel, or two at once | Both are in one epoch, so this is a move like the others. The old tunnel keeps its lanes for 1 s, and a flow stays on its lane until the new one of that number has taken over its path | Nothing |
| The sender restarts, or swaps to or from Nebula | New rank | Stragglers of the old run |
| The receiver restarts, or has closed all the peer's tunnels | The old keys are gone, and so is whatever was held | Packets in flight |
| Generations run low | Above 2^33, new tunnels take the epoch plus one and old ones are replaced. At 2^34 sending stops | Stragglers, once |
| The receiver forgets a flow | The peer's *floor* rises to that flow's last stamp. An unknown flow must start above the floor, or in the floor's generation and not late on its leg | Stragglers |
| The sender forgets a flow | It comes back with a new generation | Stragglers, if it was busy |
| Fragments | Both ends give a later fragment the flow of the first with its addresses, protocol and ID. The sender keeps them on one leg and generation. One that has no such first is delivered at once, unless its leg has lost that. An IPv4 datagram's are written together, after up to 100 ms, since Linux drops one whose fragments lie far apart | Nothing |
| A path reorders | The receiver puts each leg back in sequence. It waits 2 ms at a gap, unless the leg has lost a datagram in the last second. Once it has had to drop a late packet, it waits 8 to 100 ms at each, and less again after six waits in vain | What is still late |
| A Nebula sender's data overtakes its message 2 | Up to 32 MiB for the indexes of handshakes under way are kept, and opened when the tunnel is made | Nothing |
| A Nebula sender | The same guard, on its plain counter. Each of its tunnels takes a new rank with its first data | Stragglers |
| A Nebula sender leaves its relay | The receiver waits at the gap for about the relay's round trip | What is still late |
| A Nebula receiver | Packets leave in order, on one tunnel | |
| A channel changes leg on a hop | New generation, Marker | Nothing |
| An entry's frames change form | For 1.5 s the relay passes none of the old form to Nebula | Stragglers |
| A hop with type 1 frames changes path | The relay waits at the gap for 100 ms. It passes no frame to Nebula after a later one of the same entry, unless a Nebula sent both on one path | What is still late |

Nebula declares no order among its tunnels, and may go back to an older one. So they are ranked by when their data reached the receiver's kernel.

| Data on a Nebula's tunnel | Rule |
|---|---|
| Arrived before the top tunnel's latest | It takes no new rank |
| Is the tunnel's first | It takes a new rank once all that arrived before it has been read. Later data on the old tunnel waits for that, up to 1 s if the handshake's reply is missing |
| Is the tunnel's first, and comes by another path within 100 ms of a change | It is dropped, since either tunnel may be the newer |
| Comes on an older tunnel by the top one's path | It waits, and takes a new rank if it goes on for 100 ms while the top tunnel brings nothing |
| The same, over 1 s after the change | It takes a new rank |
| Comes on an older tunnel by another way | It takes a new rank only once a test's reply shows that it is later than the top tunnel's |
| Comes after the receiver has closed the tunnel | It takes no new rank, unless it is the first and the primary has had none since the close |

## Choosing among addresses

A host may pair any of its own addresses with the peer's primary address (that of the primary path), with an offered unicast address, or with the source of an authentic Probe. A
peer's only offer in that address's family is taken to be the same address, as seen from behind a NAT, unless the primary path goes through a VPN or costs more. An offer proves nothing: data takes a path only
after a full-size Probe on it has been echoed. Every answer leaves from the address that was called.

The rest is policy. A pair costs the sum of its ends. Lanes take pairs that cost no more than the base's. The base takes a costlier one only when
its path has been silent for two timeouts, and returns when a cheaper one answers. If the primary path's pair is silent, or costlier than the base's, a
host makes the base's pair its primary path, with a test request that is not Away. It roams back to the address that it left only once a test sent there is answered.
A tunnel that it answers begins there only if the packet that confirms it comes from there, and is not Away.

A host that hears nothing asks only if a lighthouse has just said that the peer seeks it. A peer whose Hello has no reflection is sent a Punch instead, and chooses Pool itself.
Such a request needs a path that works, so a Hello names ahead of time up to 16 *search ports*, which its sender will probe from first. A host whose probes all go unanswered,
and that knows of the peer's own search from a lighthouse or an Urgent Probe, also probes those from its `listen.port`.
With no such sign, it gives a few of them places in its later rounds if the peer is behind a NAT.

How a host judges paths and chooses among them is policy: see the architecture. Where only small probes pass on every path, it
finds the width by probing, down to 512 bytes, or 472 through a relay, and longer packets cross as a Head and Slices.
Once Frames fill that width, it also looks for a greater one.

## A receiver's bounds

| What | Limit |
|---|---|
| Replay window | 8,128 datagrams for each leg or key. Nebula's session has one for each of the receiver's sockets that its datagrams are sorted into, by type and index |
| Flows that a receiver remembers | 2^19 in all, each for 10 s after its last packet |
| Held for Markers, and fragments | 128 MiB in all. Beyond that a flow stops waiting |
| Streams that a receiver remembers | 8,192 for each peer |
| Chunks held behind a gap | 512 MiB in all. A peer gets no more than then remains free |
