# An upgrade that failed late forgot more than its tunnels

**Found by** a tester, which is a model: `t-clients-failed-upgrade-ends-dns-learning`.

**How it showed.** A successor died after "restored", within 2 minutes of a lighthouse's start. DNS then said NXDOMAIN for a name that it had yet to learn, in 4 runs of 4.

**Cause.** From then on the sessions may be in use, so the old process emptied the whole state, and put back two fields by name. Each field that was added later was lost:
the time left for learning names, the firewall's departed peers, the last answers for names in the config, the last ways to silent peers, and NAT sessions. Only the first was seen. The second fallback, for a state that cannot be installed, had another such list.

**Fix.** `Saving.Spend` names what goes, and all else stays, for both cases. The peers whose tunnels are lost now count as departed, as after any other loss of a tunnel.
By reading, their connections through a gateway could otherwise move to another.

**Tests.** `TestUpgradeThatFailsLateLeavesALighthouseLearningNames`, `TestASpentStateLacksOnlyWhatASuccessorMayHaveUsed` and `TestPeersWhoseTunnelsGoWithASuccessorHaveDeparted`.
