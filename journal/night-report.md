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
authority would have left every host unsure whether its last summary had arrived. Its own request is answered at once, from memory, and is never repeated.
It must follow a sync on the same connection, which is how the authority knows the host without its database.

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
