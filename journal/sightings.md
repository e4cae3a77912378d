# Faults that were seen, and have no test

None is traced. Unless a line says otherwise, it was seen once or twice, and nobody has tried again. The testers were models.

- In the simulation, a crowd [yields too much to plain TCP on its trunk](trunks.md#where-it-is-worse-than-before), on every seed: beside 16 long transfers its jobs take up to 1.8 times as long as before trains.
- After failover to a path that is 30 times slower, TCP [can, rarely, stall for over 2 s](slower-failover.md#what-is-left).
- In the simulation, waves of dead paths [stalled busy hosts for 3.9 s](bugs/waves-on-busy-hosts.md), once in 1,700 seeds. It has not shown in 2,400 since.
- After a Nebula relay restarted, [one pair of twelve lost 3.3 s](bugs/restarted-nebula-relay-stays-shut.md).
- On one kind of full shaper, [UDP to a Nebula loses 16 to 28%](bugs/full-path-to-nebula-stalls-tcp.md), where a Nebula sender's loses 8%.
- With 60 daemons on a machine that is out of CPU, [ours took up to 27 s to start, and transfers stalled for over 30 s](checks/drill-of-900.md#the-fourth-question). That was with the default qdisc, and has not been run since.
- On a path that lost 0.5%, transfers to a Nebula with offloads [stayed at 650 Mbit/s](checks/closing-check-6.md#the-outside-scripts).
- A host that was paused for 1 s [dropped one of a Nebula's datagrams](checks/closing-check-6.md#the-outside-scripts) as late.
- Through a Nebula relay, TCP between two NATs [stalled for 5.9 s](checks/closing-check-6.md#the-outside-recorder) beside flapping paths.
- Without `CAP_BPF`, [four UDP datagrams came out of order](repair.md).
- On nearly full cores, one `lanelab chaos` seed [stalled for over 3 s, and reordered packets to a Nebula](relay-lanes.md#what-is-left).
- Behind a nearly full relay of da8302b, TCP [stalled for 9 s](checks/lanes-check.md). One possible cause is fixed. Upgrade relays first.
- Where UDP overloaded every path, relayed TCP to a da8302b [stalled for 67 s](checks/closing-check-5.md#before-the-last-commits), and for 33 s among da8302bs alone.
- With too few cores, a silent link [stalled striped Laneway hosts for 3.9 s](checks/closing-check-5.md#lanelab-chaos), and two tunnels to a Nebula overlapped for 2.2 s.
- Relayed traffic behind a random-port NAT [stalled for 10 s](checks/windows-check.md) with seven paths of eight dead.
- A daemon of commit da8302b [vanished after an upgrade](bugs/refused-thread-ends-the-daemon.md).
- Daemons that stopped together on one machine [waited over 10 s for its kernel](bugs/daemon-does-not-stop.md).
- `TestOrderOfWholeAndFragmentedDatagrams` saw reordering once. It has passed in every full run since.
- Three runs of eight of `audit-chaos`'s seed 77015 [lost up to 50 datagrams at a time from a relayed 1.9.5](checks/chaos-on-fresh-seeds.md#those-seeds-again-with-every-drop-logged).
- We and a relayed 1.9.5 renewed together 30 times. Once, 11 datagrams to it were lost, and no Laneway on their way counted a drop.
- With a 1.6.1 as one of two relays, [39 datagrams between Laneways were lost](checks/chaos-on-fresh-seeds.md) after a renewal.
- In runs with upgrades, up to 0.04% of UDP to a relayed Nebula was lost.
- In a run of `audit-chaos`, a path grew 100 ms longer while its sender was paused, and [its last 17 datagrams were lost](bugs/longer-path-loses-its-last-packets.md).
- A slow peer behind a qdisc of 10,000 packets filled a shared send socket, and another peer lost 0.4 s. With 1,000 it did not.
- In a full run on busy cores, `TestRoutingTableIsObeyed` (seed 411133855) saw one datagram leave by a link over 2 s after its next hop was deleted. That case then passed 120 runs of 120, with 20 copies on 7 cores.
  A guess is the answer to a probe that the peer had sent to that link's address.
- `audit-chaos` was clean on 27 of 39 fresh seeds, before most of the fixes that it led to. Seeds 7016 and 7120 lost packets, 7007, 7009, 7017 and 7111 stalled, and 7117 reordered fragments at a receiver of 0.2.0.
- With `--ms 20 --older released --faults gentle,pauses,paths,hosts`, its seed 9301 had 308 packets out of order from a Nebula after a restart, in one run of three. Seed 9302 stalled TCP through a Nebula relay for 35 s.
- In one of about 450 runs of `TestALinkComesAndGoes/to_Nebula/silent` on starved cores, TCP from the Nebula stalled for 5.3 s. With 10 copies on five busy cores, 3 of 200 stalled for 3.2 to 4.7 s.
  The logs of one show a search that reached the backup after over a second, and moved 0.75 s later. Acknowledgements were lost for 2.2 s, and [the rest was TCP's timeout](bugs/tcp-stalls-with-nebula.md). With 3 copies, none of 60 failed, and UDP waited 0.5 s at most.
  With 8 copies on four busy cores, 1 of 160 failed in the same way (seed 677859090). Nebula's log has it roam to the backup in three rounds of the search, 0.37 and 0.51 s apart, and the tunnel moved only after the third.
  So our data kept to the dead link for 0.9 s after the backup first carried a probe. UDP resumed after 1.9 s, and one connection after 4.4. Why the first two rounds did not count was not traced.

## Found by reading

- A packet that a host passes on by DNAT [can change transmit ring](forwarded-flows.md#what-is-left).

## Speed

- On paths whose delays are far apart, a BBR transfer that is forwarded, or begins with no lanes open, [can be slow for its first 10 s](bbr-floor.md#what-is-left).
- Transfers of about a second between many hosts [often share a path](worst-networks.md#farm) while another is empty.
- Behind several policers, a striped transfer may miss some, and take two or three shares of others. Behind one, it takes [a little more](striping-policers.md) than one connection does.
- Dozens of transfers that begin together, both ways, on short paths with shallow queues, [can fill only two thirds](worst-networks.md). One simulated network of 100 shows this.
- On a long path with a policer or a very short queue, other people's CUBIC can [keep only three quarters of its share](window-on-unseen-networks.md#what-is-left). Beside other people's BBR, a BBR transfer can take 10 s to get its own.
- One transfer beside one of other people's CUBIC can [get half its share, or leave the other two thirds](share-of-a-deep-queue.md#results).
- A relay that thousands of pairs reach at once can [take 18 to 31 s to settle](hub-targets.md#a-relay), as they search for paths while it is late.
