# A daemon did not stop within 10 s

**Found by** `TestStormOfAHundredDaemons`, once, with seed 174281092, on a machine that other labs shared. All 100 peers got SIGTERM together, and peer45 was killed 10 s later.
It ran Laneway: the Nebulas are peers 3, 7, 11 and so on. Its log was not shown. The storm reported only its first error, so others may have been late too.

**The likely cause is the kernel's lock for devices, and nothing in the daemon has changed.** We first looked for a race of our own:

| Attempt | Result |
|---|---|
| The same test twice, with fresh seeds, on 8 cores | Passed. The slowest stop took 0.76 s, so 10 s is not the usual tail |
| 60 peers with 8 lanes each start, send a hub 5 to 24 datagrams up to 256 ms apart, answer a status request and stop, for 170 s | All 5795 stops were clean, and the slowest took 1.06 s. Each daemon lived only a few seconds, and saw no hub or lighthouse restart |
| Reading the pump's wait in the kernel (d218c62) for a lost wake-up | None found. That wait ends by itself in 250 ms, and the worker then sees `stopped` |
| Reading the control loop (3a09101), the heap's trimming (416e29f), the alarms and the netlink watchers | None found |
| The kernel's log for that minute | No stall was reported |

**The guess that held.** Removing the device and closing its queues wait for the kernel's rtnl lock, which all the labs on a machine share. That would have made many peers late at once.

**For the next time.** The lab now sends SIGQUIT to a daemon that is late, and puts its stacks in the error (`TestDaemonThatLingersIsAskedForItsStacks`). The storm says how many peers failed to stop.

**The next time** was `TestStormDuringAFlood`, seed 720449375, beside several other labs, at a load average near 90. Eight peers of 20 were late together. The one whose stacks were kept had logged that it had stopped,
and was in `close(2)` of a TUN queue, which takes that lock once for each queue. In the same run two reloads, which take it too, had no answer within 3 s, while another test built and removed 100 labs.
