# An upgrade forgot when tunnels were last used, and more

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** a tester, which is a model: `upgrade-closes-tunnels-in-use` and `upgrade-slows-failover-of-idle-nebula`. A reviewing model found the rest by reading, and a test showed each before it was mended.

**How it showed.** With `tunnels.drop_inactive`, tunnels that had been used 10 s earlier were closed 5 s after an upgrade. And 6 of 6 idle Nebula peers stayed on a path that the host knew to be dead.

## Cause

Fields that were not handed over had been judged safe at zero. But zero meant "never happened".

| Forgotten | Effect | Now |
|---|---|---|
| When a tunnel last heard and spoke | Its idle time was its age. Idle Nebula tunnels were left out of the tests after a dead path, and a move skipped its drain | `Session.Idle` |
| When a tunnel was confirmed, which became the time of the upgrade | A peer's renewal that was under way looked like a crossing at one end only, and was thrown away | `Tunnel.ConfirmedAfter` |
| That a path had lately been found dead | Calls tried one port a round | `State.PathFailed` |
| The hold-down of a lossy listen port | A Nebula peer's data went back to it | `Tunnel.HoldDown` |
| The last answers for names in `static_host_map` | With DNS down, a host with no tunnel had no address | `State.Resolved` |
| Packets that waited for a handshake | They vanished, and were not counted | `State.Waiting`, and the successor calls again |

The times go as ages, with a negative one for "never". So the zero that an older release leaves means "just now", and the upgrade that installs the fix is covered too.
The last four cannot be made up for in the successor, and are lost that one time. `UpgradeFromAReleaseForgetsNothing` (a test that went with [the older builds](../older-builds.md)) has them as expected failures.

**Cost.** After an upgrade from an older release, an idle tunnel lasts up to one more `inactivity_timeout`. Up to 32 MiB of waiting packets cross during the pause.

## Test

`TestAnUpgradeIsAReloadAndAPause` in `internal/sim` tells each story three times: with a reload, with an upgrade, and with an upgrade that lacks the new fields. The fault comes *after* the change, which the older
tests of upgrades never tried. Before the fix, all the reloads passed and 10 of the 11 stories failed with an upgrade. The eleventh had been mended just before.
