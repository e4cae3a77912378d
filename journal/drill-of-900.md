# The drill at 900 hosts

The brief's drill had never passed at 900 hosts: 9 to 13 transfers stalled for 3 to 5 s in crowds. It also had no revocation, so `revoke` is now one of its faults.

## On one machine

`scripts/drill-on-one-machine`, on 32 EPYC vCPUs, at fad2b907, with `--lanes-always --max-file 1000000` and Nebula 1.6.1, 1.9.5 and 1.11.1.

| Hosts | Seed | Outcome |
|---|---|---|
| 15 × 60 | 739153932 | No result. Four daemons had no device after 30 s, and the rest took up to 80 s. The cores were 80 to 90% idle, so the likely cause is the kernel's one lock for all devices |
| 16 × 30 | 503606254 | Every promise held, over 2.5 million datagrams and 17,154 flows. The cores were 50 to 73% busy |

## The question that needs more machines

Do 900 real daemons in three sites, half of them Nebula, keep every promise through a dead path, a revocation and a site's restart?

One machine cannot say: it would need about 40 of these cores, and its kernel cannot restart 300 daemons at once.
A machine takes at most 64 hosts, so the fewest is 15. Each gets 8 cores, as the VMs' network runs on those too, and their speeds differ by up to a factor of 2.
The plan is the default one with `--lanes-always`, as in the runs that failed. da8302b then runs the same plan on the same machines, to tell what the code did from what the machines did.

## On 15 machines

Round trips between the sites were 2, 20 and 40 ms. The seed was 567440834, and the machines were 25 to 93% busy under the load. Each build ran once.

| | 634392c8 | da8302b |
|---|---|---|
| Stalls of over 3 s | 0 of 31,174 flows | **4** of 30,917, the longest 5.6 s |
| Datagrams that a Nebula should not get | **7** | 0 |
| Other promises, and the revocation | Held | Held |
| Worst UDP silence on a dead path: Laneway pairs, mixed pairs | 0.98 s, 1.53 s | 0.99 s, 2.18 s |
| First answer at the start, 99th percentile, likewise | 2.5 s, 3.2 s | 5.8 s, 6.2 s |
| The same at the end | 1.7 s, 1.5 s | 1.0 s, 0.8 s |
| Worst UDP silence with a site down for 5 s | 8.3 s, 8.0 s | 6.5 s, 7.2 s |

All four stalls were at servers on the busiest machine, which had less to spare in da8302b's run. So one pair of runs does not show that the code cured them.

**The seven datagrams were the drill's doing.** Its hosts share a machine's address by the kernel's NAT, each with a block of ports. The sender's log has a Laneway peer roam from port 19848 to 16276, which is in a Nebula's block on the same machine.
That peer owns no such port, so the NAT had changed it. The sender then probed the peer there from other ports, and the drill delivered those to the Nebula. My first guess, a stray NAT scan, was wrong.
The first fix translated each host only to ports of its own block.

## The second question

Does the final code hold every promise at 900 hosts, with that fault of the drill mended? It runs on as many machines, with the same seed and with a fresh one.

**No.** These machines were slower, and the busiest had 6% to spare. The code was 9ae20f14.

| Seed | Stalls of over 3 s | Datagrams that a Nebula should not get |
|---|---|---|
| 567440834 | **22** of 30,627 flows, the longest 6.5 s. 20 were from hosts on three machines that were over 90% busy | 0 |
| 783232951 | **2** of 30,892, the longest 4.0 s | **24**, from one host |

The first fix was wrong. That host's log still has peers at ports such as 43575, which are in no block. So it is the receiving machine's NAT that changes them, and many changed as the last crowd met.
The log does not have the port that these 24 went to, so for them the cause is inferred.

## The third question

The drill now rewrites addresses with no state, and cannot change a port. Does a Nebula still get Laneway's datagrams? If so, the fault is the daemon's.
It has shown only at 900 hosts, in two runs of three, so the same two plans run again on as many machines.

**It does not**, in 12.7 million datagrams, and no log has a port outside the blocks. But 21 and 49 transfers stalled, and the first run's machines were not full.

## A regression that the stalls showed

Nearly all were a client's first connection to a server that had crashed, up to 45 s before. The wait followed how long that pair had taken to meet, two minutes earlier. These are Laneway pairs of seed 567440834:

| Wait for the first byte, s | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Pairs at da8302b | 17 | 396 | 2 | 0 |
| Pairs at 9ae20f14 | 34 | 261 | 103 | 19 |
| Their median time to meet at the start, s | 1.0 | 0.7 | 1.7 | 2.3 |

A recv_error earns four tests before a new handshake, half a round trip apart. Between Laneways that round trip was the handshake's for good, with its wait in the server's queue.
da8302b has the same rule. By reading, its lanes' search failed first and started the handshake, and `resetPause` now puts that search off.

Those tests now allow for at most 250 ms of a handshake's round trip. In `TestCrashedPeerIsSoonCalledHoweverSlowTheLastHandshake` a flow resumes in 0.71 s, and failed the limit of 1 s before.
The cost is that a forged recv_error can cause one needless handshake where a round trip is over 0.66 s. The lanes' own round trip was not used, since a light tunnel may have measured none.

## The fourth question

Does the drill hold with that fix? One machine's 480 hosts met too quickly to show the fault, so the same two plans run on 15 machines.
