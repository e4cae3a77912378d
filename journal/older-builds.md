# Support for 0.1.0 and b7a7fb0 is deleted

**Problem.** Twelve of the 124 open bugs, and 16 of the README's 96 rows, needed one of two builds that were never published. The fault was in those builds, so no fix of ours could close them.
Workarounds had been tried for three, and did other harm. Two cures of other bugs had been undone for their sake:
[a renewal on long paths](bugs/renewal-crowds-flows-onto-the-base.md), and [a narrow hop across an upgrade](bugs/upgrade-forgets-a-narrow-hop.md).

**Decision.** One older build counts: the last release, which `binaries.LastRelease` names. That was then da8302b. It keeps its lanes with this one, and they hand over both ways.

| Deleted | It was for |
|---|---|
| A least wait for a moved flow, and probes before tests, both chosen by the peer's version string | 0.1.0's short wait after a failover, and its following any test |
| Unpacked lists of flows in a handover, `KnowsPeerLost`, `Relay.Forwards`, one replay window that stands for every class | Predecessors and successors that lacked later fields |
| Reading the installed routes at an upgrade | A predecessor that listed none |
| The package's `preinstall` and `postremove`, two drop-ins, and a wait for the old process | 0.1.0's unit, which read one file, and whose successor was not systemd's child |
| 18 tests, and 17 marks of expected failures | The above |

The handover's golden message was written again by da8302b's code, so it now pins every field, where it had ignored 38.

## What looked deletable, and is not

A review by a model listed these too. Each turned out to be da8302b's own format, or to have another use.

| Kept | Why |
|---|---|
| ECN feedback as an optional trailer of a report, and the flag for `SearchPorts` | da8302b leaves both out when they are empty. Fixed fields would need a new lane version, for about 35 lines |
| The 30 s limit on a run of ECN marks | It also ends the harm of a path that marks every datagram |
| `ReadsPacked` | Without it da8302b sends each flow through gob, while no packet moves |
| `SureOpener` | It is how a guessed opener is encoded |
| Closing the DNS socket before the last step | A process that rebuilds itself after that step binds the port anew |
| The error for a reply with no sample, in `laneway flows` | The alternative is a nil dereference on what another process sent |
