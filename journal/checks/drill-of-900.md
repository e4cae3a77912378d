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

**No, and these were the worst runs.** [The manual](../../docs/scale.md#figures) has their figures. Four of these machines were out of CPU, one of them in the site that restarts.

| Seed, at 3f0685a1 | Stalls of over 3 s | With an end on that machine | On the other three | Elsewhere |
|---|---|---|---|---|
| 567440834 | 173, one of 34 s | 159 | 14 | 0 |
| 783232951 | 83 | 40 | 41 | 2 |

The fix did what it was for. At the four restarted Laneway servers on other machines, 6 first connections of 303 waited 2 s or more, against 90 of 358 before. The fifth server was on the starved machine, and its clients waited up to 24 s.
Each pair of runs had fresh machines, so nothing here rules out that the sooner handshakes made a starved server worse.

## The fifth question

Do 900 hosts keep to 3 s when no machine is out of CPU? One machine holds 480, and 15 left too little slack to tell the daemon from the machine.
So the default plan runs on 30 machines of 8 cores, with the first seed and a fresh one. Every run is reported, and those on 15 machines still stand.

**Nearly.** The code was b54ec2ec, and the busiest machine had 11% to spare. Each run had one stall, and every other promise held.

| Seed | Flows | The stall | Worst UDP silence on a dead path: Laneway, mixed pairs | With a site down for 5 s |
|---|---|---|---|---|
| 567440834 | 31,532 | 3.15 s | 0.44, 0.72 s | 7.6, 7.8 s |
| 721173681 | 31,598 | 3.53 s | 0.59, 2.34 s | 7.2, 7.7 s |

Both were a Laneway client's first connection to a Nebula server, over a path that was dead.

**In the first, the tunnel moved 2.5 s after the SYN.** Its only round trips were from the crowd at the start, 36 s before, when the pair took 0.66 s to meet.
An old estimate was already forgotten at the next test. But that test waited for an answer to the data by the old estimate, and each repeated SYN began the wait again.
Now data on a tunnel with an old, long estimate is tested at once.

The test for that showed a second fault. A path's last probes count as lost only once a later probe is answered, and the search sent later ones only to fresh ports.
So a tunnel with two working ports in hand stayed put until it had found a third. Now a port that has answered is probed again after each batch but the first.

| `TestSlowFirstContactWithNebulaIsForgotten` | Runs over 3 s |
|---|---|
| Before | 60 of 80 |
| With the prompt test | 8 of 4,000 |
| With the later probe too | 0 of 4,000 |

At first that probe followed every batch. An overloaded Nebula server then saw up to 20 needless moves in 12 seeds, where it sees up to 10 now and did before.
I also expected it to help with seven paths of eight dead. It did not: 181 runs of 200 missed either way.

**In the second, the tunnel moved in 0.4 s**, and the first byte still came 3.1 s later. That is not traced. The path had died 0.08 s before, so all of that server's clients were searching, and its socket may have been full.

## The sixth question

Do 900 hosts hold with those two fixes, and with the later changes to a swamped hub? The stall needs a first contact as slow as only 900 hosts have made it, and 15 machines hide it among their own.
So the two plans run once more on 30.

**Yes.** At 7586610e both held every promise, with no change to the plans or the checker. [The manual](../../docs/scale.md#figures) has their figures.
These machines were of a newer kind, and the busiest still had only 7 and 13% to spare. With one stall in each run before, two clean runs do not show that the fixes were the cause. The simulation is the evidence for those.

## Why daemons started slowly

Thirty daemons started together on each of those 30 idle machines, with three builds in rotating order. Cells are the median and range of the machines' medians.

| Build | Start, s | Kernel memory for each daemon, on another machine |
|---|---|---|
| b54ec2ec | 1.67 (1.25–2.63) | 25 MB |
| The same, with `noqueue` set before the device is up | 0.23 (0.16–0.42) | 1 MB |
| da8302b | 0.20 (0.15–0.36) | 1 MB |

So the cause is [leaving the default qdisc alone](../bugs/shaper-cannot-be-added.md). The kernel makes one for each of the 256 queues that a TUN device could have, and `pfifo_fast` takes three rings of 4,096 pointers.
It clears them under the lock that all devices share. One daemon pays about 0.08 s on those VMs, and thirty wait for each other. On a Zen 5 VM, twenty took 0.13 s against 0.11.
My other guess was the threads that a daemon now reserves, and a build without them was no quicker there.

| Option | Why not |
|---|---|
| Set `noqueue` again | A start script's shaper then fails, which is a wrong answer, and a real host has one daemon |
| Bring the device up with short rings, and lengthen them after | The kernel then resizes every qdisc |
| Bring it up with a length of 0, so that the kernel falls back on a `noqueue` with no handle | That leans on an error path, logs a kernel warning, and does nothing under `fq_codel` |

The last two were not built. The cost stays. The drill no longer asks netlink whether its daemons are up, as that takes the same lock, but three noisy runs showed no gain from it.

## What is left

- Sixty hosts on 8 of these vCPUs leave too little slack: of seven such runs, one had no stall.
- The second stall on 30 machines is not traced. The drill does not record what a Nebula's socket drops, which would tell.
- Only UDP is translated inward, so the drill's hosts now get no ICMP errors.

## Earlier runs

**360 hosts on one machine held every promise**, over 1.8 million datagrams and 12,704 flows. Twelve namespaces stood for the machines, with two cores each.
The code was aef924b, with `--lanes-always --max-file 1000000` and Nebula 1.6.1, 1.9.5 and 1.11.1. With a path dead for 10 s, the worst UDP silence was 0.42 s in pairs with a Laneway host, and 10.5 s between Nebulas.
With a site down for 5 s it was 7.0 s. That is one run: in [another](drill-on-one-machine.md), where two machines shared their cores with other work, there were 127 stalls of over 3 s.

900 hosts ran on VMs of 2 cores, in three sites 2 to 40 ms apart, with `--lanes-always` and Nebula 1.6.1, 1.9.5 and 1.11.1. The code was 2024577 on 225 machines, and a71441e on 90. Each fleet ran once.
The VMs' network is tunnelled on their own cores, with an MTU of 60,000, and their speeds differ by up to a factor of 2.

Promises 1, 2, 3 and 5 held over 4.8 million datagrams in each mixed fleet. **Promise 4 did not.** No UDP flow stalled, but some TCP transfers did.
All of them came in two crowds: just after the restart, and as all hosts pinged every server at the end.

A mixed fleet's cell gives its Laneway pairs, its mixed pairs and its Nebula pairs. The last column is the plan of 90 machines with `--stock 1`, on other VMs.

| Seconds | 225 machines, 4 hosts each | 90 machines, 10 hosts each | The same, all Nebula |
|---|---|---|---|
| Worst UDP silence, with a path dead for 10 s | 0.36, 0.50, 11.0 | 0.45, 0.53, 10.5 | 10.9 |
| With a site cut off for 15 s | 15.8, 16.0, 20.0 | 15.6, 15.9, 19.4 | 16.5 |
| With a site down for 5 s | 10.1, 10.5, 10.1 | 9.7, 9.7, 10.3 | 13.8 |
| First answer when 27,747 pairs meet at once, 99th percentile | 6.3, 10.7, 17.5† | 8.6, 9.4, 6.6 | 14.1 |
| The same after the restart | 4.9, 5.5, 5.6 | 4.3, 5.2, 5.2 | 8.9 |
| The same at the end | 2.7, 2.7, 3.2 | 2.1, 3.3, 4.1 | **1.4** |

† This leaves out **440 pairs that did not meet** in the first 20 s, half of them two Nebulas. All had one Nebula server, which shared a saturated VM with a Laneway lighthouse. Every pair met later.

| Stalls and load | 225 machines | 90 machines | All Nebula |
|---|---|---|---|
| Stalls over 3 s in pairs with a Laneway host, and the longest | **9** of 31,746 flows, 5.1 s | **13** of 31,333, 5.2 s | |
| In Nebula pairs, from the restart on | 92 of 8,328 transfers, 7.2 s | 157 of 8,351, 11.4 s | 532 of 36,563, 8.2 s |
| Longest wait of a connection that Nebula opened during a blackhole | 7.2 s | 11.4 s | |
| Most datagrams that one server was sent in the last crowd | 48,000 | 55,000 | 11,000 |

Laneway hosts probe a server that is slow to answer, and so make it slower, for its Nebula clients too. The host with the most lanes ended with 899 peers and 3,592 lanes, in 114 MB.
