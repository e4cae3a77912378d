# When 0.2.0 gives each verdict and problem

[The manual](../../docs/troubleshooting.md) says what to do about each, and [the verdict](../verdict.md) how they were chosen.

| Code | It is given when | What helps |
|---|---|---|
| `peer_forbidden`, `peer_duplicate`, `peer_silent`, `peer_dropped` | The peer has that problem, so its rate is not judged | The fix that it prints |
| `firewall` | This host refused a packet from or to the peer in the last minute | The rule that it prints |
| `unanswered` | The tunnel works, but a TCP connection to the peer gets no reply | A rule at the peer |
| `cpu` | Either daemon's threads wait for a core 0.3 s a second and half as long as they run, its cores are 80% busy or its quota is spent, and no cause below accounts for the rate | More cores, a higher priority, or offloads |
| `rate_cap` | One of this host's rate caps holds up what it sends. The receiver cannot tell | A higher cap |
| `host_link` | An interface of either host is at 90% of its speed, or its transmit queue stands or drops | A faster or a second link |
| `shared_link` | Most lanes in use have a lasting queue, and all at one bottleneck | More capacity there. A virtual machine's or container's incoming limit shows as this too, and it cannot be told from equal paths that BBR fills |
| `path_loss` | Packets are lost, no full link, path or socket explains it, and the rate is about what TCP reaches with that loss and round trip | Mending the path. A policer, or a buffer too small for bursts, shows as this too. If queues come and go, it says that the path may be full instead |
| `tcp_buffers` | A connection has about as much in flight as the hosts' buffers allow | Larger buffers |
| `one_connection` | One flow is 80% of the traffic, and its path is full | `lanes.stripe` at the sender |
| `ssh_window` | A connection of port 22 has about 2 MiB in flight, which is all that OpenSSH allows | Copy without ssh, or run several copies |
| `nebula`, `relayed`, `no_lanes` | The pair has one path, or goes through a relay. The message says whether that is known to be full | Laneway at the peer and the relay, or a direct path |
| `unlimited` | The limit is not known: nothing above accounts for the rate | A look at the programs and their disks, or more connections |
| `paths_full`, `idle` | Nothing is wrong | |

A Nebula peer does not report its CPU or its link, so toward one the verdict knows only this host's side. Loss from it is counted, and loss toward it is estimated from tests.

The code is `check` in `--json` and in the `laneway_problem` metric. From `peer_forbidden` down, a peer is listed only under the first that applies.

| Code | Reported when |
|---|---|
| `certificate` | This host's certificate has expired, has not started, or is in its last 14 days (the last quarter, if that is shorter). A fleet renews it, or do that yourself |
| `fleet_authority` | The fleet's authority does not answer, or refuses this host |
| `fleet_policy` | This host refuses a newer policy or certificate, cannot fetch a newer policy, or nobody has confirmed its own since it started |
| `fleet_state` | The state directory cannot take the policy, the certificate or a lighthouse's ledger |
| `config` | The last reload was refused, a route or listener could not be set up, or a changed key waits for a restart |
| `distrusted` | This host's certificate is on its own blocklist, or its CA is not in its `pki.ca`. Peers with the same files refuse it |
| `lighthouse` | A lighthouse has no tunnel that answers. It is a failure if none has |
| `table_full` | A table has refused or evicted an entry in the last minute |
| `link` | One of several links has an address but no carrier, or is answered by no peer that another link reaches |
| `handshake` | A handshake has been unanswered for 2 s, or timed out in the last minute |
| `peer_forbidden` | This host sends nothing to a peer, for the reason that it names |
| `peer_duplicate` | Several machines have taken turns at one peer's tunnel in the last 5 minutes, as clones of one image do. Give each its own certificate. A lighthouse sees this first |
| `peer_silent` | A peer has stopped answering liveness tests. A lighthouse reports a dead host after about 35 s, and forgets it after 5 minutes |
| `peer_dropped` | For 2 s this host has dropped all the data that a peer sent, for the reason that it names. Refusals by a firewall rule do not count |
| `lane_down` | A lane has no working port pair |
| `lane_loss` | A path loses 5% or more in either direction, and no full link, path or socket explains it. A transfer's first 3 s are not judged alone. Under light traffic it takes 15 lost packets to tell, and can outlast its fault by a minute or more, so it says when they were lost |
| `path_mtu` | The path to a peer is narrower than `tun.mtu` |
