# The night on many machines

## The questions

On one machine the render hosts share 14 cores, which are 87 to 97% busy, and its kernel allows too few threads for 3,000 daemons. So one machine cannot say:

1. How much of the frames' time, the slow calls and the stalls is left when render hosts have cores to spare?
2. What gives first at 8.3 Gbit/s in all, and at 3,000 hosts?

The smallest set that answers both has 21 VMs: three of 8 cores for the sites' servers, six of 4 for the trunks, and twelve of 8 for the render hosts.

## Method

`lanelab night --machines`, with the release's cipher. The builds took turns on seeds 31002, 31003 and 31006. No run had a wrong byte or a failed transfer.
These VMs are noisy: each lost 5 to 34% of its busy time to neighbours, and the worst of a group up to 41% in a phase. The fabric delivered 1 to 7% of its packets over 5 ms late, and packets cross between VMs by TCP. So a path's delay jitters, as on no other lab of ours, and no build comes near the limit.

## With cores to spare

| 900 hosts | No tunnel | e3a2b90a | 0cae06f4 |
|---|---|---|---|
| Scenes, times the limit | 1.27, 1.29, 1.27 | 1.31, 1.65, 1.31 | 1.45, 1.39, 1.45 |
| Frames | 1.50, 1.53, 1.37 | 1.71, 1.90, 1.66 | 2.01, 1.56, 1.78 |
| The trunk idle until 90% of scenes, s | 0.7–2.6 | 1.2–5.9 | 3.1–3.4 |
| Dropped in scenes; frames, % | 1.3–6.3; 3.0–4.9 | 3.4–8.2; 2.4–3.5 | 1.9–3.4; 2.7–3.8 |
| TCP resent, % | 4.2–6.6; 5.6–7.9 | 5.9–6.8; 3.5–4.3 | 3.1–3.8; **12.3–14.1** |
| Calls' slowest 1%, ms | 335–540; 162–202 | 579–801; 237–400 | 256–358; 309–394 |
| The same calls on loopback | 1 | 1 | 1–2 |
| Stalled jobs, of 1,788 | 0–3; 0 | 8–20; 1–4 | 2–9; 2–9 |
| Hosts' time awaiting a core, % | | 8–11; 23–33 | 2–4; 13–17 |
| CPU-seconds a Gbit at render hosts | | 9.8–10.3; 16.5–17.5 | 5.8–6.1; 10.8–12.5 |

**Wrong guess:** that the shared cores made what was left of the slow calls and stalls. With cores to spare, calls still take 0.3 s, and jobs still stall for up to 7.4 s. 
**TCP sends an eighth of the frames twice**, though the lanes repair what the trunk drops. In scenes the filer's own queues dropped 55,000 packets (`window_queue`), which is about all that TCP resent there.

**The trunk stands idle for a quarter of the scenes' limit.** We guessed that the budget takes jitter for a queue, and added `--jitter` to find out. It hardly does. These are of `simnight --hosts 450 --mbit 50 --length 8s`, on one seed:

| Jitter each way, ms | 0 | 3 | 8 | 20 |
|---|---|---|---|---|
| The trunk's use in scenes, % | 94 | 95 | 88 | 90 |
| Scenes; frames, times the limit | 1.19; 1.16 | 1.19; 1.16 | 1.31; 1.21 | 1.36; 1.81 |
| With no tunnel | | | 1.20; 1.45 | 1.42; 1.51 |

The likelier cause is the lab. Its connections between these VMs [carry about what a trunk does](#pushing-it), so they are a second bottleneck, whose queue a budget sees and TCP does not mind. That was not proved.

A render host's Gbit also costs more with cores to spare, since nothing then makes its daemon's batches grow.

## Pushing it

One run each.

| Times the limit: scenes; frames | No tunnel | e3a2b90a | 0cae06f4 | What gave first |
|---|---|---|---|---|
| Paths of 277 Mbit/s, or 8.3 Gbit/s in all | 2.77; 3.35 | 4.85; 4.52 | 2.86; 3.70 | The lab between these VMs. Plain TCP left the trunk idle for over half of the time too, and no group's cores were full |
| 3,000 hosts | | 1.30; 1.99 | 1.54; **4.00** | **Laneway.** 254 of 5,988 frames' jobs stalled, for up to 12 s, and TCP resent 18%. e3a2b90a had 64, and 8% |

The simulation shows why 3,000 are slow (`simnight -v --hosts 3000 --phases frames`). A thousand senders' first flights offer a trunk four times its rate for 0.7 s, and overload it for 1.7. The budget then undershoots to 65%.

All 3,000 were in within 5.1 s. A filer at 20 Gbit/s was not run: these VMs have at most 8 cores each, and the lab between them carried about 0.8 Gbit/s on a trunk.
