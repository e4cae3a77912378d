# The night's report

## The problem

A model that tried e3a2b90a as a farm's operator would saw two slow paths cut a trunk from 75 to 44 Mbit/s, with no problem in `fleet status` and no line in any log.
`status PEER` knew what limited a transfer, but only while it ran, and only on that host.

## What a host sends

| Option | Why not |
|---|---|
| The verdict as it is, with its sample of flows | A sample takes a lock and a map for every batch on the data path |
| A row for each peer | A filer has 600, and a hub 10,000 |
| A row for each site, named by the host | A host could make up names, and the operator could not choose the division afterwards |
| **A row for each kind of peer, named by the busiest one's address** | Chosen. A kind is a set of groups in one /16. The report looks the address up, so `--by` is chosen when it runs |

`doctor.Limit` runs the verdict's own rules on flows that it guesses from the lanes. It cannot tell ssh's window from TCP's buffers.

A summary could have ridden in the sync, which older authorities would have ignored. But a sync is held for 10 s before it is answered, so each restart of an
authority would have left every host unsure whether its last summary had arrived. Its own request is answered at once, from memory.
It must follow a sync on the same connection, which is how the authority knows the host without its database.

At first a summary was never repeated. With a path dead, a night's report had 796 hosts in its burst where 897 had worked. A request lost on that path is the likely cause, though it was not
traced. A summary is now sent until it is answered, with an ID that the authority remembers until it restarts. The next such night counted all 897.

Times are sent as ages, so a host's clock need not be right.

## A week in 2 GB

10,000 hosts at one summary a minute are 100 million rows. Two designs were weighed:

- **Sums by pair and minute, at the authority.** Small and quick to read. But the division into sites is fixed when it is written, late summaries rewrite old rows, and the last hosts need rows by host anyway.
- **Each summary as it came, in a file for each hour, with a share for each host.** Chosen. Nothing is rewritten, a torn file loses its end, and the oldest file is the unit of deletion.

The share is a rate. The reply tells a host to wait for an eighth of the time that its debt would take to pay. So a burst begins with short summaries, and a host needs no
bucket of its own. A summary runs from the first busy reading to the last, so the time at which a host went quiet does not depend on its length.

Wrong at first: a host that was waiting out five minutes looked as if it had gone quiet at its last summary. A summary now says whether its transfers go on.

## Slow paths

Nothing tells a host which path a port pair takes, and the lanes soon leave a slow one, so neither their queues nor their weights keep a trace of it.
But a train leaves back to back, and arrives at the rate of its narrowest link. The receiver times each, leaves out its longest gap, which may be a pause, and compares
it with the same peer's others. Comparing across peers would have blamed the paths for a host with a slower card. With no crowd there are no trains, and the sender compares its full lanes.

Wrong at first: on a clean night of 5 Mbit/s paths, the report found slow paths on at least five of the six trunks, at 5 to 7 Mbit/s against a usual 30 to 39. The lab's shaper lets two datagrams
through at once, as real ones do, and trains there are three long. Of 4,938 trains with two gaps, 2,486 were timed at over three times the path's rate, and none of the 766 with five or more.
So the first three datagrams are not timed. A larger bucket would still pass some whole trains, but there a leg is slow and fast in turn, where a slow path stays slow. Hosts count the legs that
recover, and the report names no slow paths if that is over 30% of them. That rule has met only made-up trains.

The count is of port pairs, not of paths. A lane that moves takes the quickest of four, so two slow paths of eight show as 6 to 17%, not 25%. The report does not say "two".

## An overloaded host

Wrong at first: the report took the daemon's own `short_of_cpu`. A daemon with 1% of a core uses under 5 ms in many seconds, which its gauge takes for idle. On a loaded machine it came 51st
of 55, short for 12 s of 82. The observer now also times how late its own timer and its turn on the control goroutine come, which costs nothing. 50 ms counts as short of CPU, and the lag ranks the hosts.
The gauge itself now begins to measure when its timer is late, and goes on while its threads wait. Three such daemons under pings said `short_of_cpu` in all 28 answers to `status`, and three of the build before in 11 of 28.

## The page

`go-analyze/charts` draws SVG in Go. So the page has no script, and its policy forbids any. A JavaScript library would have added zooming, and a copy of itself to the repository.
Names never reach the library: legends and tables go through `html/template`. The page was looked at in Chromium for real nights of 60 and 120 hosts, and for a made-up one of 900. A real night of 900 on four cores did not end in 7 minutes.

## Measured

Real nights, once each, by `lanelab night --report DIR`. Those of 900 hosts ran on a quiet 32-vCPU VM, and the others on four cores of a busy one, where most hosts really were short of CPU.

| Night | Slow paths found, Mbit/s | True | Overloaded host |
|---|---|---|---|
| 900 hosts, `--slow 2 --overload 1` | 5.4 against 89, in the busier direction only | 10 against 100 | First, 753 ms late for 23 s |
| 900, clean | None | None | |
| 900, `--slow 2 --dead 1` | 6.1 against 85, and 4.7 against 44. Dead paths on all six trunks | 10 against 100 | |
| 900, `--slow 2 --dead 1 --overload 1`, scenes alone | 8.9 against 98, and 3.1 against 38. Dead paths on all six trunks | 10 against 100 | First of 854, 286 ms late for 21 s. The next had 371 ms for 16 s |
| 120, the same faults | 1.5 against 17, in one direction | 2 against 20 | Second, after a filer that was short of a core |
| 60, `--slow 2 --overload 1` | 1.7 against 17, and 1.9 against 20 | 2 against 20 | First, 107 ms late. The next had 17 |
| 60, clean at 5 Mbit/s | None | None | |
| 15, so no trains: two slow of four | 1.4 against 6.3, and 1.0 against 5.1, as lanes' shares | 2 against 20 | |

None named slow paths on another trunk. At 900 hosts the rates come out low, perhaps because hosts that are short of cores stretch their trains. There, render hosts share their cores, and in the clean night some ran 2 s late.

CPU, from the profiles of the clean night of 60: the observer took 0.24 s of 54 render hosts' 1,637 s, or 0.015% of a core and 1% of their daemons' time. Timing trains took 0.07 s more.
The filer's observer took 0.03 s of 30. Sending was too small to show. An idle host reads its totals every 3 s, which was not measured.

`go test ./internal/fleet/report -run - -bench Report` makes up summaries, passes them through the real archive, and times the report and its page. Once each, on a busy VM, with the files in the page cache:

| Hosts | Time covered | Archive | Report | Page |
|---|---|---|---|---|
| 900 | 12 hours | | 0.9 s | 190 kB |
| 10,000, hardly ever idle | 12 hours | | 2.1 s | 203 kB |
| The same | A week | 1.95 GB | 28 s, in 184 MB | 204 kB |

Nearly half of that is parsing, on one core. Hosts could be divided among cores, which was not tried: the machine is the authority's.
