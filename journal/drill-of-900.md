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
