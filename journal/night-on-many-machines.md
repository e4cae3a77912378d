# The night on many machines

## The questions

On one machine the render hosts share 14 cores, which are 87 to 97% busy, and its kernel allows too few threads for 3,000 daemons. So one machine cannot say:

1. How much of the frames' time, the slow calls and the stalls is left when render hosts have cores to spare?
2. What gives first at 8.3 Gbit/s in all, and at 3,000 hosts?

The smallest set that answers both has 21 VMs: three of 8 cores for the sites' servers, six of 4 for the trunks, and twelve of 8 for the render hosts.
