# Two machines with one certificate went unreported

> **Open: status misleads.** Status can miss a relayed Nebula's clone.

**Found by** a model that tried the product as a new user. Script: `field-clone-goes-unreported`. An autoscaling group with one user-data file does this.

**How it showed.** Each machine lost 51 to 55% of its pings, and the tunnel was made 15 times in 30 s. All three hosts said "No problems". Nebula is as silent.

**Cause.** Each handshake, taken alone, is a restart or a move, and nothing remembered the one before.

**Fix** (`mesh/duplicates.go`). A peer's entry keeps who held its primary tunnel at each replacement in the last five minutes, 64 at most. A process that has restarted never comes back, and a duplicate does.
A Laneway is known by its epoch, so one return is proof. A Nebula states none, so it is known by its certificate and the address that it called from, and must come back twice.
The host logs one warning, and reports `peer_duplicate` with the addresses and the age of the last turn. The script now has both within its 30 s. Two different certificates for one address show the same way.

A holder's address was first read as it was replaced. A log of two real Nebula 1.11.1 clones showed the primary roaming to the other machine's address before that, so it is now read as the tunnel becomes primary.

| Not chosen | Why |
|---|---|
| Counting replacements | A daemon in a crash loop makes as many |
| Addresses alone, for Laneway too | Clones behind one relay share theirs, and a host with two links alternates |
| Refusing the newcomer | It is as likely to be the true host after a crash, and would be locked out |

**What is left.** The packets are still lost: only the operator can say which machine is the true one. The clones themselves are not told, so look at a lighthouse.
A peer does not see Nebula clones that call it only through a relay. No fix is possible there: their turns put the same frames on its wire as one machine's restarts do. A Laneway relay or lighthouse sees their addresses, and reports them. One Nebula that calls from two addresses in turn, six times in five minutes, would pass for two.

**Tests.** `TestTwoMachinesWithOneCertificateAreReported`, and `TestOneMachineIsNoDuplicateOfItself`, which restarts, upgrades, moves and renews one host.
`TestNebulaClonesBehindARelayAreReported` is an expected failure, for what is left.
