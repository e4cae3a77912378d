# The gate of a starting host

A host that was off may have missed a revocation. 0.2.0 asked for 10 s and then admitted peers by its old policy, and [testers got a revoked host in that way](bugs/starting-host-admits-revoked.md).
Keeping the gate shut is easy. The work is in not locking rightful hosts out. The options were weighed by reasoning, and only the chosen ones were built.

## Who can confirm

| Option | Trouble |
|---|---|
| The authority alone | Every start would depend on it |
| Also a confirmed lighthouse | After a power cut no lighthouse is confirmed |
| Also a majority of lighthouses | A revocation needs only one ledger, so a majority can lack it |
| **Also all the lighthouses, compared** | Without the authority, one dead lighthouse keeps a restarted fleet shut |
| Also any confirmed peer | It needs a tunnel that carries no data, and the revoked host is itself a confirmed peer |

The comparison counts only after 10 s, since the authority may be starting too, and is the better source. A single lighthouse has nobody to compare with, so it opens when 0.2.0's did, unless [its disk was empty](bugs/empty-lighthouse-confirms-itself.md).
Only the lighthouses of the shared rules are required. A dead one in an adopted host's own `lighthouse.hosts` would otherwise hold that host for ever.

A lighthouse's word counts once the host has fetched that policy. 0.2.0 counted it on hearing, and would have opened if the lighthouse died during the fetch.
A lighthouse does not confirm while it knows of a newer policy, or while the authority refuses it.

## Lighthouses that have not joined

A Nebula never answers gossip, nor does a Laneway that has not joined. Their silence must be told from a dead link's.

| Option | Trouble |
|---|---|
| The policy says which have joined | 0.2.0's policies do not, and it would be wrong after a rollback |
| The tunnel says Nebula | It misses a Laneway that has not joined |
| A tunnel, and 5 s of silence | A link that dies just after the handshake opens the gate |
| **20 answered pings, and no gossip** | It takes 5 s, which pass within the first 10 |

Answers that come together count once, since a paused lighthouse gives them all as it wakes.

If no lighthouse has joined, only the authority can confirm. At first we let a host that had reached them all go on unconfirmed, lest every start depend on the authority.
But that is the old unsafe default under another condition, and the manual has lighthouses join first. Such a host now waits. A network that keeps only Nebula lighthouses can set the key.

## The way out

With the authority and a lighthouse gone for good, a key on each of 900 hosts is no remedy, as they are reached through the overlay. So a lighthouse with `fleet.admit_unconfirmed` tells its hosts to go on, and they stay `unconfirmed`.

## Beside 0.2.0

The byte that meant "starting" now means "not confirmed", and 0.2.0 reads the third value as that too. Its hosts still open after 10 s.
Its lighthouses clear the byte after 10 s, confirmed or not. At first we believed them, lest a host with only its own site's lighthouse be shut out by its upgrade. Since [an upgrade keeps the gate open](bugs/upgrade-shuts-a-confirmed-host.md), [we only compare policies with them](bugs/stale-old-lighthouse-is-believed.md).

## Load

Hosts now ask until they are answered: four times a second for 10 s, and then once. Each reply used to take its own turn of the lighthouse's control loop, which can last hundreds of milliseconds in a storm. Replies now go up to 256 at a turn.

## Measured

`TestAFleetReturnsFromAPowerCutWithoutItsAuthority` starts two lighthouses, and two hosts behind NATs that need a relay. From the start of the set-up to the first ping, in one run of each on three cores:

| The second lighthouse | Seconds |
|---|---|
| Joined | 15.0 |
| Joined, on 0.2.0 | 13.1 |
| A Laneway that has not joined | 14.5 |
| Nebula 1.11.1 | 12.7 |
