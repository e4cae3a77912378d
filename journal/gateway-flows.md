# A gateway with many short flows

**Problem.** On one core, with 50,000 flows and 10,000 new connections a second, a gateway tipped over where the rival did not. The plan was one record for each flow, for the firewall, order and placement together.

**What the profile showed** was a loop instead. Light flows that are too many for the base are dealt out to the lanes at their first review, after 2 ms. Once the gateway had 2 ms of queue, every connection lived that long.
Each then sent two markers each way and was held at the receiver, whose timer walked all held flows. That took a sixth of a core, and lengthened the queue.

`lanelab bench gateway-flows`, for 7 or 8 s. The load offers fewer connections when answers are late.

| Connections a second; % of the core; p99 of UDP in s | 4 cores of a busy Zen 5, one or two runs | A quiet Zen 3, three runs |
|---|---|---|
| Before | 3,700; 99; 3.7 | 2,600 to 3,600; 98; 3.0 to 3.7 |
| A flow of under 12 packets keeps to the base | 4,800; 92; 0.55 | |
| And a batch is sent by length, to make few GSO batches | 5,150, 5,350; 87, 83; 0.6 | 4,000 to 4,700; 97; 0.6 to 1.0 |
| The rival | 6,040, 5,670; 76, 73; 0.5, 0.7 | Not run |

**Neither carries 10,000 in this lab**, where each forwarded packet interrupts another core, and the load's own cores were full. A last run on 32 busy cores gave us 1,800 and the rival 2,500, both at 74% of the core.
We still spend about 15% more than the rival on a connection.

**One record was not built.** All lookups and sweeps of the three tables are 15% of our samples, and the rival's one table is 6% of its. So it could save 9% at most. The firewall's entry is read with no lock by both directions, lasts minutes and takes 64 bytes.
The other two belong to one queue or one direction, last seconds, and take several times that. A forwarded flow with a grant of its own now skips the lookup of the gateways' shared entry, which was not timed alone.

## Batches that did not grow

With the core full and 0.3 s of queue, sends still took 7 to 13% of it, and the interrupts that they cause at the other gateway 10 to 13%. A backlog should make batches long, but three rules of the workers kept them short:

- A round of over 60 µs halved the next, down to one of the 32 TUN queues, whose few packets then had sends of their own.
- The socket with the backlog counted as bulk, and so had another thread. The light worker took the core from that for each reply that came to a queue.
- A socket gave 16 messages in a round, however short they were.

Now a lone light worker with small packets takes every source that is due. A socket whose batch is small packets of 8 flows or more stays light, and gives up to 32 kB in a round. Sends and interrupts fell to 2.5% and 2.2%.

These are single runs on three busy cores. The load was *played*: the same packets from one thread, with no TCP.

| Connections a second, of 10,000 | In the lab | With no RPS on its wires |
|---|---|---|
| Before | 5,900 | 7,600 |
| Wide rounds alone | 7,600 | 7,000 |
| Those, with a round every 250 µs; 1 ms; 4 ms | 7,800; 10,000; 8,400 | 8,800; 10,000; 9,700 |
| **Those, and the socket on the same worker** | 9,500 | 10,000 |

The timer was not kept, since it delays calls on a host that has CPU to spare. The 32 kB were not timed alone.

**Wrong turns.** The first version widened every light round, and counted none as a stall. On four cores `flows1000` and `lighthouse` lost 8 and 14%.
The second called any batch of short writes light. `udp64-gso` then had 0.84 Mpps in one run of six, against 2.9, so a flood of few flows is bulk as before.

| Connections a second | Before | After | The rival | No tunnel |
|---|---|---|---|---|
| The case itself, on a quiet 32-vCPU EPYC | 3,671, 3,864, 3,294 | 5,035, 4,590, 5,192 | Not run | All 10,000 |
| Played there | 3,796, 3,188, 4,084 | 4,956, 5,976, 5,072 | Not run | |
| The case itself, on 4 cores of a busy Zen 5 | 4,053 | 5,186 | 5,120 | 9,708 |
| Played there | 8,256, 8,046 | 10,006, 10,821, and 7,552 just before | | |
| The case itself, the final code; "before" is da8302b | 3,526 | 4,243 | 4,886 | |
| Played, the final code | | 10,399 | 10,317 | |

Runs took 4 to 7 s, and count the 4,000 connections that are open at the end, so all saturated rates are high by 600 to 1,000. The third row has the first version, and the other upper rows the second. On four cores the real load leaves the gateway a fifth idle or more.
Below saturation, 3,000 played connections a second took 79% of the core before, 72% after, and 65% through the rival, whose median delay was 3.1 ms against our 0.9. UDP alone took 56, 58 and 62%.

## The roofline

**The case still misses 10,000.** That is 125,000 packets a second, or 8 µs for each. This is a full Zen 5 core that carried 11,700 played connections a second, at 7 µs a packet:

| | % of the core |
|---|---|
| Writes to the device, one for each packet, in which the kernel forwards it | 44 |
| Reads from it, likewise | 9 |
| Sends, receives and their interrupts | 6 |
| The firewall | 12 |
| The tables of order and placement, their sweeps, and the collector | 13 |
| The cipher, the control plane and all else | 16 |

17% of the core, nearly all within the writes, is one instruction: the interrupt by which the lab's wire hands a packet to another vCPU.
On the quiet VM a packet took 13 µs. Its other 30 vCPUs are mostly halted, which may make that interrupt dearer, but it was not profiled.

**One record, by ablation.** A build with no firewall and no order guard has one table outbound and none inbound, which is less than one record would need. These are three played runs of 3 s each, in turn, on the four cores:

| | Connections a second | CPU for a packet, µs |
|---|---|---|
| The final code | 12,520, 11,485, 8,364 | 6.7, 7.4, 8.9 |
| With only one table | 12,987, 11,422, 11,162 | 5.5, 6.3, 6.5 |
| The rival | 12,128, 11,913, 10,051 | 6.5, 7.3, 8.3 |

So one record could save about 15% at most, or 25% by the profile, whose tables were fuller. The quiet VM needs 50%. It was not built.

**Neighbouring entries** for a forwarded flow cut the shared entry's cost from 4.2% to 2.1%, and the whole firewall's from 12.4 to 11.1. That was not kept: it lets only 64 gateways carry one 5-tuple.
**Playing 256 flows**, to keep the tables in the cache, showed nothing. It lost UDP, probably because such flows are heavy and are placed on lanes.
