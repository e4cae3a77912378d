# A link that only sends drew the peer back

Release b7a7fb0 has it.

**Found by** a tester (a model): `vlanes-deaf-link-roams-for-ever` and `vlanes-deaf-link-holds-nebula`.

**How it showed.** A host's first link stopped receiving UDP but still sent it, and its backup worked.

- A Laneway peer roamed back to the first address every 2.1 s, took 0.1 s to leave it again, and so lost about 4% of what it sent.
- With a Nebula peer the tunnel moved to the backup. After an outage of 2.5 s there, Nebula's flows stalled for 15 to 17 s.

**Cause.** Between Laneways each direction has its own path. Ours works, so the host rightly stays on it, and its packets from there invite a roam once the peer's 2 s of refusal are over.
The tester also cut the backup, but the logs show the same roams before that.

With Nebula, the outage starts a handshake, which gets out by the first link. Nebula makes that tunnel its primary, and sends there until its own check ends it.

**Fix.** A packet from the address that a host's own lanes have left draws a test there, two a second at most. Only the reply makes it roam.
A handshake with Nebula that is no longer needed, and has left by another of our links, is repeated on the old tunnel's path while no data comes. Nebula then repeats its reply there.

**Cost.** A peer that really goes back is followed a round trip later, or 0.5 s if it was sending from there already. A host with several links may renew its tunnel with a quiet Nebula after an outage, though no copy had arrived.

A peer that itself moves to such a link is still followed there once, which loses what any dead path does.

**Rejected.** Asking the lanes whether that pair is silent: they forget the old primary pair, and under light traffic do not probe an equal one.
Repeating every such handshake on the old path: that would rebuild all tunnels to a paused hub that has an address out of reach.

**Tests.** `TestPeerStaysOffALinkThatOnlySends` and `TestNebulaStaysOffALinkThatOnlySends`. They are end to end, as a simulated host has one link.
