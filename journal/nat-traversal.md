# A NAT that keeps ports, and one that does not

## The problem

Such a pair had no direct path. With a relay it got 12% of the network, and with none no tunnel, and an error that named neither NATs nor relays.
The host K, whose NAT keeps ports, must send to the very port that R's NAT has picked for it, and nobody has seen that port.

## The arithmetic

R sends from *m* ports, and K to *n*. With random ports, they meet on *mn*/64,512 paths on average. Tailscale's account of NAT traversal, read here in summaries, gives 98% for 256 and 1,024.
Each guess takes a session in the guesser's NAT. Nothing answers it, so Linux keeps it for 30 s.

| R's sessions | K's | Some path | Paths |
|---|---|---|---|
| 16 | 32 | 0.8% | |
| 48 | 48 | 3.5% | |
| 128 | 1,792 | 97% | 3.6 |
| 48 | 37,632 | Certain | 28, as four transfers want |

**So within the session budget it cannot be done**, and enough paths for lanes cannot be had at any price that a shared NAT would bear. Three or four paths reach a third of eight routes, and a relay with lanes reaches all.

But a gateway that rations ports gives a host a block of them, and other NATs count upward. There a few hundred guesses find every port.

## The decision

The scan moves outward from the port that the lighthouse sees. For random ports that order is as good as any.

| R's ports | With a relay | With none |
|---|---|---|
| Adjacent | 256 guesses, and the pair goes direct, with lanes. They are repeated when lanes need paths | The same |
| Random | No scan. `nats-mixed` is this case | 1,792 guesses against 128 ports. A tunnel is worth going over the budget, once in 30 s, and ever more rarely if it fails |

The lighthouse knows which it is, from R's spare paths. Without that check, 1 relayed pair in 250 would hit a random port by luck, and leave eight routes for one.

The two talk through a Laneway lighthouse (`mesh/rendezvous`), as ICE agents do through their signalling channel. That gave three more things for little:

- **A call into a NAT takes under 0.4 s** in the simulation, since the callee punches when it is called and not after `punchy.delay`. That wait of 1 s is probably the 1.3 s that `nat-start` [did not reproduce](lab-targets.md#not-reproduced): its lighthouse is a relay, so its first packet does not wait for a punch.
- **The call takes the spare paths**, which [a notice does not](bugs/notice-on-a-dead-path.md).
- **The answer says why**: the callee's kind of NAT, or that it has refused the certificate. It goes only to a host that the lighthouse accepts, and gives no reason.

## Figures

In the simulation, 581 of 600 pairs with random ports and no relay had a tunnel within 3 s. Behind Linux NATs with a block of 64 ports, real daemons get a direct path and lanes. No real cloud gateway was tried.
`nats-mixed` went from 12% to 74 or 75% in three runs, all of it by lanes through the relay. The lab had six cores and delivered 15% of its packets late, so that is a floor.

## Options not taken

All were rejected on paper.

- **No new message**: both hosts infer the other's NAT from its list of addresses, and time their parts from the lighthouse's notice. R would spend 128 sessions on every dead or Nebula host that it calls.
- **Scanning with message 1** costs 400 bytes a guess, and a key exchange for each hit at a Nebula.
- **Scanning from behind a stateful firewall.** Such a host cannot tell that it has one, so every public host would scan.
- **Two hard NATs** need about 170,000 guesses, by the same account. They get a relay.

## Left

The random paths that a wide scan has found lapse after 30 s unless lanes use them, and it is not repeated for speed. Hosts behind one gateway could share a scan, and do not.
