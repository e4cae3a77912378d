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

The next idea is to hash a whole batch first and fetch its entries side by side, since that time is all cache misses.
