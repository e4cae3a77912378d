# Ports, legs and who steers

## The problem

Lanes need different 5-tuples, no new firewall hole, and no neighbouring port. ECMP hashes the two directions apart, a lane must be able
to leave a dead or shared path at once, and no replay window may span two paths.

## Decisions

**Each sender steers its own direction, from a pool of 128 source ports to the peer's `listen.port`.** In an open network everything then arrives
on one port, and a classic BPF program shares it over sockets by index. The receiver picks lane indexes by remainder, so that lanes
never collide on a socket. Random indexes would put two of 8 lanes on one of 64 sockets about a third of the time.

**A change of port pair is a new leg, not a new handshake.** The first plan was to run the lane's handshake again, which would serve
rekeying too. It costs a round trip on a path that may be dead, and disturbs the other direction. A leg is a number in the header's spare
field, from which the receiver derives a key and a fresh window. It is free, and that is what made a search by trial and error affordable.
The price is that anyone who knows an index can cost us one key derivation for each junk datagram.

**Probes have a key and counter of their own**, and their own socket. They take any path, so they cannot share the data's window. With their own
socket they are answered, and stamped by the kernel, while the data threads are 50 ms behind.

**Behind a NAT or firewall, the reverse of whatever the peer has probed.** One rule covers both ends being closed: our failed probes have
opened our side, so a Punch asks the peer to send to exactly those ports, and what arrives is learnt like any other pair. A third list
of guessed pairs was planned, and turned out not to be needed.

**Only the base's initiator starts lane handshakes**, eight to a datagram, inside sealed control messages. The other end asks. That costs it half a
round trip, and removes crossed lane handshakes altogether. It may use a lane only when the initiator says that it has installed it, or a lost
reply would turn into lost data.

**Idle lanes send nothing.** A NAT may forget them, and the next packet then pays one failover. Keeping 7,200 lanes warm on a hub was
not worth that.

## What went wrong

- Lanes opened only for a heavy *flow*. Sixteen flows of 1.9 Mbit/s never opened any, and neither would a thousand. Light flows now count together.
- The first fix dealt them to the lanes with no transfer. With one such lane, it took all 30 Mbit/s of them on a 15 Mbit/s path and lost 49%.
  They now spread over every lane once those are full, and the loss in that run fell to 4%.
- After seven paths of eight died, only 5 of 8 lanes were back in 21 s. Each try found one pair and still counted as a failure for the back-off.
