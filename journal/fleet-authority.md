# A fleet that runs itself

## The problem

The manual had over 200 lines of Bash that logged in to each host in turn. Tried by a model as a new user would, a revocation took 407 s for 73 hosts and missed 37: those that were off, behind a NAT, or spot hosts.
A host that came back admitted the revoked one and said "No problems". Nothing renewed itself, and a host of one night kept its address for ever.
Over forty files in `bugs/` are about those scripts, and most have one of three causes: state pushed with no serial, state spread over files that can be lost one by one, and no way to know that a directory is old.

Hosts now pull one signed document with a rising serial. The state is in one database, and the lighthouses can prove that it is old.
[A later review](checks/fleet-review.md) changed the hold, the catch-up and the wait of a join from what is told here.

## How policy travels

These were weighed, and only the last was built.

| Option | Against it |
|---|---|
| HTTP over the overlay | A lighthouse may have no device, and a host's firewall may admit nothing. A bad shared rule could cut off its own correction |
| HTTPS on the underlay, with lighthouses as mirrors | One mechanism, but each lighthouse needs a TCP port opened. Where that is forgotten, "never, while a lighthouse answers" fails in silence |
| Only inside the tunnels | A new host has no tunnel, nor has one whose certificate ended while it was off. Reports and renewals would need relaying too |
| **A standing HTTPS request to the authority, and gossip inside the tunnels** | Two mechanisms |

The gossip is one new kind of lane control message. Nebula is never sent those, and da8302b ignores unknown kinds. The daemon takes it out before the mesh's inbox, so `mesh` did not change.
Only a header of 141 bytes is signed, so one datagram proves that a newer policy exists, and no peer can close a host's gate with a made-up serial.

A policy has no expiry, though TUF's metadata has one against a freeze. An expired policy could only stop tunnels, which would put the authority on the data path.
Instead a starting host asks, waits half a second for a second opinion, and reports if nobody answers. The design said that a host admits nobody under an older policy than one that it has heard of.
That hold is limited to 10 s for each serial, or a peer that announces a real header and withholds the body would stop a host's new tunnels for good.

Hosts fetch the whole policy at each change. At 50,000 entries that is 3.4 MB each, and deltas would be needed. Expired entries leave, so a usual policy is a few kB.

## Who signs

Commands only write to the database, and a running authority signs whatever that calls for. So there is no admin API, `revoke` needs no passphrase, and a command on a restored database cannot sign a policy that lacks a revocation.
The price is polling, every 50 ms, and that `revoke` fails when no authority runs, though it is stored.

The authority also decides when to renew, in its answer to the standing request. Renewal, a change of groups and a new CA are then one mechanism, and the host has no timer for any.

A host's key is for Diffie-Hellman and cannot sign. Its password derives from an exchange with the authority's key, and is sent only to the pinned TLS key. A second key for each host would have needed enrolling, and adopted hosts have none.

The fleet's key derives from the first CA's, so a lost database is still the same fleet. It never changes, so TUF's recovery from a stolen key, by rotating it, is missing: a stolen authority means a new fleet.

## A restored database

A copy cannot know that it is one, so every start catches up. The design said to learn leases from the lighthouses.

| Source | Against it |
|---|---|
| The certificates of a lighthouse's tunnels | Misses hosts that are off, and all that tokens have done |
| Leases in the policy | Each join would wake every host |
| **Sealed rows that each lighthouse stores** | Close to replication of our own. It is one-way, never read in service, and merges by union and maximum |

A join or a command waits up to 2 s for a connected lighthouse to store its row. So a change is lost only if the database is, while no lighthouse has it.
Rows are numbered by the clock, and the database lists the numbers that it has had. A lighthouse's number that is missing there shows a rollback, also under a running authority.

## Wrong guesses

- **That a request could count as a sign of life once its host was looked up.** With 9,000 hosts on one shared disk, requests queued for the database, 7,089 hosts were called offline, and each of those cost a write that waited in the same queue.
  A request now counts before it waits, and the writer has its own connection. The benchmark's hosts moved to tmpfs in the same step, so each change's share is not known.
- **That TCP to the authority needs no failover.** With one path of 8 dead, a host whose connection lay on it showed as offline after 22 s. Keep-alives now end such a connection in 6 s.
- **That `init` could ignore the fleet**, as it counts up and leases count down. It could still give out a joined host's name, so it now asks the database.
- **That a blocked fingerprint needs no host.** Blocking a joined host's present certificate by hand would have been undone by its next renewal.
- **That the directory shows which certificates a host uses.** With versions 1 and 2 in two files, an adopted host would have been sent one alone, and lost its old Nebula peers. At a join the host's own pair now counts.

## Names

`ping NAME` asks the lighthouses inside the tunnel, for the same reasons as the gossip: their DNS may be off, firewalled, or have no device. A departed host's name used to resolve for a week.
With ephemeral hosts that would lead to the next holder of the address, so it now ends with the certificate. PTR is answered only inside the overlay, as the DNS port may be public and would list every host.

## Measured

On 3 cores of an AMD EPYC that was busy with other work. [The details](details/figures.md#fleets) have the main figures.

The daemons were timed by a throwaway test on the end-to-end harness. With the benchmark's 1,000 hosts on the authority's own disk, before the fix above, a crowd of joins took 7.2 s on SQLite and 11.8 s on PostgreSQL.
The benchmark stops at 9,000 because it holds both ends of each connection, and the process was allowed 20,000 descriptors.

With 10% loss, a path MTU of 1,200, and one path of 8 dead, each under load, `fleet status` named the pair as `lane_loss`, `path_mtu` and `path_failed` when asked 22 s later.
On a really full disk, `revoke` failed with the cause, `join` pointed to the log, `status` worked, and all went on once there was room.

| Cost of the database drivers to a daemon with no fleet | Before | SQLite | And pgx |
|---|---|---|---|
| Binary, not stripped | 33 MB | 39 MB | 45 MB |
| Idle private memory, 3 runs | 5.2 to 7.2 MB | 5.8 to 7.0 MB | 5.9 to 6.6 MB |
| Idle pages of the binary | 19.4 MB | 20.0 MB | 21.4 MB |
| Allocated by package initialisers | 786 kB | 800 kB | 817 kB |

The initialisers took 4 to 7 ms in all three. That is too little to justify a second binary.

## Not done

- A revocation cannot be undone, so that merging needs no order. The machine joins again with a new key.
- After `--trust-database`, with no ledger, a revoked host whose certificate in the backup has expired can be renewed, and a backup from before a new CA moves the hosts back to the old one.
- A certificate with other addresses is refused by a running host, and must be installed by hand.
- One certificate that is signed by hand for a joined host replaces both of its versions. Sign both into one file.
- Shared rules only add. A host that joins has `init`'s own two: ping in, and anything out.
- Policy does not carry `tun.unsafe_routes`.
- A join is about 20 statements under one lock, so a distant PostgreSQL limits the rate of joins. That was not measured.
