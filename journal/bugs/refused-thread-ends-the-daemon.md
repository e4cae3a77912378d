# A daemon ended if the kernel refused it a thread

**Found by** a recorded run on a crowded machine, seed 941660. Once in twelve runs a daemon vanished, 50 s after its upgrade, and its log was lost.

**Not repeated.** In 20 more runs of that seed with da8302b, two at a time on four cores, no daemon ended and no log had a crash. So that the following was its cause is a guess. That machine allowed 32,768 threads, and many labs shared it.

**Cause.** Go's runtime makes threads on demand, and ends the process if one is refused: `failed to create new OS thread`, then `fatal error: newosproc`.
A daemon on four cores started with 11 or 12 and grew to 15 under load. In a cgroup that allowed no more it ended within a second of load, in 7 runs of 7. Any render job that uses up a host's threads could do that.

| Option | Result |
|---|---|
| Catch the failure | The runtime offers no way |
| Make `GOMAXPROCS` and six more threads at the start. The runtime keeps idle ones | 17 runs of 20 still ended, under 32 status requests at once. Each waited in the kernel on a thread of its own, so that the daemon wanted up to 36 |
| Also take one status at a time | **Kept.** None of 12 runs ended |

**Cost.** About 22 threads on four cores, and no more resident memory that could be measured. A limit on tasks that is below `GOMAXPROCS` and about 16 now stops the start, where it used to end the daemon later.

**What is left.** The runtime can still ask for more, if over six threads wait in the kernel while every P is busy. An upgrade needs a new process, so it fails with the kernel's error, and the old daemon carries on.

**Test.** `TestDaemonCarriesOnWhenTheHostHasNoThreadsLeft`.

**The daemon that vanished, seen again.** In 1 of 8 runs of da8302b on seed 81106, an upgraded daemon was gone 23 s after its upgrade. That run kept no log, and five that would have did not repeat it. This build had none in 8.
No sign of a lack of threads or memory was seen. Its last packets left just as the rig finished restarting another host, which had taken 8 s.
One guess is a signal meant for an ended process: the machine had 32,768 ids, reused them within minutes, and a signal to any thread's id reaches its process. **The cause is still unknown.**
