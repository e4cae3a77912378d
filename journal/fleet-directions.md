# Directions for a host that can make no tunnel

## The problem

All that a host learns of its fleet came from the authority or through a tunnel. Two bugs were the same circle: [a host with no good certificate](bugs/moved-authority-strands-expired-host.md) needed a tunnel to learn where to get one,
and [a lighthouse](bugs/lighthouses-refuse-each-other.md) needed the newer policy to admit the one that had it.

## Options

They were weighed by reasoning, and the last was built.

| Option | Against it |
|---|---|
| Try the authority's port on each lighthouse | It helps only if the authority has moved to one |
| A TCP port on the lighthouses | Firewalls admit only their UDP port |
| Tunnels that carry no data, for peers that are refused | Every packet, query and relay would need the check, and a daemon cannot start with an expired certificate |
| The whole policy outside a tunnel | It shows the rules and the revoked hosts to anyone, and can be megabytes |
| A new type of datagram | A host cannot tell which lighthouse is a Nebula, and 0.2.0 would count each as a bad header. Listing the joined ones would take a new policy at each join |
| **A signed extract, behind the header of a recv_error for index 0** | It is in clear, as a handshake's certificate is |

The query is the sender's own extract. With none, as under a policy of 0.2.0, it is the policy's signed header. That proves that it has had a policy, so a lighthouse stays silent to strangers. It is padded, so no answer is longer.
A lighthouse with the same extract does not answer, and checks no signature. So an outage of the authority costs it nothing, and hosts that have a tunnel to a lighthouse do not even ask.

## Cost and limits

- Directions open no gate. At first they named the lighthouses, and a shut gate admitted those, which [let a revoked one in](bugs/revoked-lighthouse-opens-a-shut-one.md). So the second bug is still open.
- Each lighthouse's have its own grant, for [a host that missed a promotion](bugs/promoted-lighthouse-is-refused.md). Those only restore groups to a lighthouse that the host's own policy names.
- A host is still stranded if every lighthouse that it knows has moved too, or runs 0.2.0. Set `fleet.authorities` there.
