# What a byte costs in the night

**Problem.** At 900 hosts the busiest filer spent 2.0 to 2.5 CPU-seconds a Gbit, and a render host 4.2 to 5.3. The targets are 1 and 3.

## Where it went

534d8a29 on a quiet 32-vCPU EPYC VM, under `perf` with kernel time, one night for each column (`experiments/night-profile`). A sample counts for the first row that has one of its frames. Cells are % of the daemons' CPU.

| | Render hosts, scenes | Frames | Filer, scenes | Frames |
|---|---|---|---|---|
| CPU-seconds a Gbit | 4.8 | 5.2 | 2.3 | 2.5 |
| Interrupts, which are the lab's way to hand a host its datagrams | 31.6 | 15.2 | 13.5 | 36.1 |
| Page faults | 6.2 | 2.7 | 4.6 | 0.5 |
| The collector | 2.7 | 7.2 | 1.4 | 0.9 |
| Chores: the host's load, routes and memory limit | 7.8 | 8.8 | 0.9 | 0.9 |
| Control | 6.6 | 8.6 | 9.2 | 8.1 |
| Go's scheduler and its monitor | 13.1 | 16.9 | 2.0 | 1.4 |
| The cipher | 2.0 | 2.3 | 3.7 | 3.3 |
| Sends | 6.3 | 5.5 | 11.0 | 13.4 |
| Writes to the device, in which TCP runs | 5.9 | 9.4 | 16.2 | 12.7 |
| Reads of the device | 0.7 | 2.4 | 5.3 | 1.6 |
| Reads of sockets | 4.6 | 2.2 | 2.5 | 4.9 |
| Waits, and arming them | 3.2 | 4.3 | 3.7 | 2.1 |
| Our code on the way out | 0.8 | 6.9 | 18.2 | 1.5 |
| On the way in, and the rest | 8.4 | 7.5 | 7.8 | 12.4 |
