# A link that only sends draws the peer back

**Open.** Release b7a7fb0 has it too.

**Found by** a tester (a model): `vlanes-deaf-link-roams-for-ever` and `vlanes-deaf-link-holds-nebula`.

**How it showed.** A host's first link stopped receiving UDP but still sent it, and its backup worked.

- A Laneway peer roamed back to the first address every 2.1 s, took 0.1 s to leave it again, and so lost about 4% of what it sent.
- With a Nebula peer the tunnel moved to the backup. After an outage of 2.5 s there, Nebula's flows stalled for 15 to 17 s.

**Cause.** Between Laneways each direction has its own path. Ours works, so the host rightly stays on it, and its packets from there invite a roam once the peer's 2 s of refusal are over.
The tester also cut the backup, but the logs show the same roams before that.

With Nebula, the outage starts a handshake, which gets out by the first link. Nebula makes that tunnel its primary, and sends there until its own check ends it.

**Considered, and not tried.** The peer could refuse to roam to an address that does not answer its probes, but that may hold up a host that has really gone back there.
Toward Nebula, the pending handshake could be repeated on the old tunnel's path once that answers.

**Tests.** `TestPeerStaysOffALinkThatOnlySends` and `TestNebulaStaysOffALinkThatOnlySends` are expected failures. They are end to end, as a simulated host has one link.
