# A name stayed with a dead or retired host, though a running one had it too

**Found by** a tester, a model, at 316aa351. Scripts: `t-clients-dead-host-keeps-its-name` and `t-clients-restart-gives-a-retired-hosts-address`.

**How it showed.** Two hosts were named db, and the running one had the older certificate.
- After the other was killed, DNS gave its address for 301 s, though status had called it silent from 32 s. 0.2.0 gave the host that connected last, so [our own fix](names-were-pruned-on-events.md) caused this.
- After the lighthouse's restart, DNS gave the one that was off until the running one next reported, for 55 s.

**Cause.** The rank had two states, with a tunnel and without. A dead host's tunnel lasts for minutes, and a restart ends every tunnel, so in both cases the certificates' ages decided.

**Fix** (`dns/presence.go`). There are four: answering, silent, awaited and gone. A host is awaited if it was answering when the last process ended, until any host with its name connects.
Every 2 s the daemon asks which hosts that share a name are silent. A lighthouse's own stop no longer counts as its hosts leaving.

| Not chosen | Why |
|---|---|
| Among hosts that have left, the last to leave | A replaced server that is switched off after its successor's restart would take the name |
| Ending the wait with the 2 minutes of learning | A host may report less often |
| The host that connected last, as in 0.2.0 | An old server's new tunnel took the name from its replacement |

**A wrong turn.** The first version took a failed question for an answer, so a stop could store a silent host as running.
The next tester found that an upgrade forgot who was silent, and so gave the name back for 10 to 18 s (`v-fleet-upgrade-gives-a-dead-host-its-name-back`). That is now handed over, which mends status too.
That fix marked such a host even if it had no rival, and nothing cleared the mark, so a later standby had the name for a second (`v-ops-returned-host-stays-silent-in-dns`). A host's arrival now has its namesakes weighed.

**Cost.** The name moves 32 s after the death, where 0.2.0 moved it as soon as the standby connected. It follows [status](dead-host-looks-well.md), and is as late where that is.

**Tests.** `TestAHostsArrivalHasItsNamesakesWeighedAtOnce`, `TestASilentHostGivesItsNameToOneThatAnswers`, `TestARestartLeavesANameWithTheHostThatWasRunning`, `TestANameLeadsToItsHostThatIsRunning` and `TestAnUpgradedLighthouseStillShowsASilentHostUntilItIsHeard`. The scripts pass.
