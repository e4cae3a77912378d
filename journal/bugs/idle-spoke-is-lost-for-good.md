# A hub ended a live spoke's tunnel, and could never reach it again

**Found by** the `nat` tester, a model: `nat-idle-spoke-is-lost-for-good`. Promise 4. It came with [the polls](../vanished-hosts.md).

**How it showed.** A spoke behind a NAT names its hub in `static_host_map`, and there is no lighthouse. While they were idle, one path of eight died for six minutes, or the spoke was cut off.
The hub then had no way to it until the spoke itself sent.

**Causes.** There were three, and the tests found a fourth.

| Cause | Fix |
|---|---|
| Polls and their answers kept to one path | After a missed poll, a Laneway is also asked on its spare paths and from one pool port (`lanes.Poll`) |
| The hub's close made the spoke stop its punches | A peer that nobody else can find is sent none |
| The hub forgot the address after a minute. So it did if it had sent during an outage of 15 s | It keeps the last way to 4,096 such peers, across upgrades too (`dial/last_ways.go`) |
| A spoke that heard the hub's data and could not answer ended its own tunnel, and its NAT closed | With no lighthouse, it goes on punching toward a static host |

The third also lets [a relayed host call back](relayed-host-cannot-call-back.md) after any length of silence.

| Not chosen | Why |
|---|---|
| A search after a missed poll, as the report suggested | A failed search ends the tunnel in 15 s, and each host that has really gone would cost hundreds of probes |
| A spoke that redials its static hosts | It does nothing for a Nebula spoke, and each host of a static mesh would call a retired one for ever |

**Cost.** Up to four more datagrams with each unanswered poll, and under 1 MB of addresses.

**What is left.** A hub that restarts has no way to an idle spoke, as with Nebula. Nor has it if the spoke's NAT took another address or port meanwhile.

**Tests.** `TestHubReachesAnIdleSpokeAfterALongFault` failed in 14 cases of 18 before. `TestIdleSpokeKeepsItsTunnelThoughItsPathDies`.
