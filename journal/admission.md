# Admitting handshakes, and what an unproved one may do

## The problem

A site restart sends one host 900 base handshakes and 7,200 lane handshakes at once. Junk can arrive at any time. Message 1 is
in clear and proves no key, so anyone who has seen one can replay it, or forge another around the same certificate. Nebula
does the public-key work on its packet reader, and makes the new tunnel primary at once. Here a base tunnel takes its lanes
with it, so both habits cost more.

## Order of service (`internal/mesh/admit`)

Live tunnels' messages are handled on the control goroutine, and never wait for public-key work. That work goes to a few
workers, and only a few jobs are out at a time, so the rest can still be put in order:

| Class | Bound | Order |
|---|---|---|
| Handshakes that we began | 4,096 peers, one job each | First come |
| Messages 1 | 4,096 | Sources (an IPv4 address or an IPv6 /64) take turns. A source may hold as many places as are free, so at most half |
| Lanes | 8,192 | Last, but one job in 32, or endless junk would keep them shut |

Before a message 1 takes a place it passes, cheapest first: the allow list, a cache of copies, the room check, and a parse.
A copy never costs a job, even while the original is still queued. Refusals are logged once a second, with a running total.

A fixed cap per source was the obvious choice. We did not use one, since 900 honest hosts behind one NAT address would hit it.

## Numbers

`TestFloodStarvesNobody`, in virtual time: one worker at 1 ms a job, and 10,000 messages a second that only a signature check
can refuse. Two seconds in, a new honest peer arrives.

| Queue | Flood from 1 source | From 250 sources |
|---|---|---|
| One queue for all | not in when the test gave up, at 60 ms | not in at 300 ms |
| Turns by source | in within 10 ms | in within 260 ms |

A running flow's longest gap stayed within 20 ms, and the log under 30 lines. The wait is one job for each flooding source, so a
flood from over 4,096 spoofed sources can still keep new peers out. Nebula's protocol has no working cookie to answer that with.

`TestSiteRestart`: 997 hosts, a tenth of them stock, and a hub with 2 workers at 200 µs a job. All bases and lanes were up at the
200 ms look, after a start and after a restart, with nothing shed. That shows the order of service and not the speed: the
simulation charges a batch of 8 lane handshakes as one job, and packets nothing.

## Nothing counts until it is confirmed

The first plan was to make an answered tunnel primary at once when there was no other, as stock does. Thinking through
1.6.1's rule for crossed handshakes ruled it out: that release drops its own attempt, and our queued packets would have gone
into a tunnel that it never finished. So **no** answered tunnel carries data before the peer's first sealed packet. If we have
something to send to a stock initiator, a test request draws that packet out in one round trip.

That makes stock's Time check needless, and we answer whatever the Time. A replay makes a tunnel that expires in 15 s (at most 8
for one peer, 8,192 in all), and a peer whose clock stepped back gets in at once. Time only decides which of them to evict.

In the other direction stock refuses our old Time, and tests the tunnel that it still holds. Our recv_error ends that tunnel. Releases
up to 1.9.6 wait for the fourth, so for 20 s after a start we send four. Real 1.6.1 and 1.11.1 let us back in after 98 and 111 ms.

## recv_error is a hint

It earns four test requests about 40 ms apart, at most four times a second, and only their silence starts a handshake, beside the old
tunnel. In the simulation, 2,000 false hints in 10 s at 1% loss started none. A restarted peer carried traffic again within
20 ms in 87 of 120 runs, and within 300 ms in all.

A hub's restart first failed the simulation. The data path passed on one unknown index every 200 µs, so a thousand peers
arriving in one batch got one recv_error between them. That limit now applies by index.

## Crossed handshakes

When both ends start at once, both tunnels complete. Laneway hosts both keep the one that the lower address began. With stock, the
newer wins, and we close the other once the winner has been heard from, or stock would hold both for ever.

At first we always closed the spare after 2 s if the peer looked like stock. Two hosts that each took the other for stock then closed
each other's primary, over and over: 10 handshakes in 10 s. Now the higher address waits 6 s.
