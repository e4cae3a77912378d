# Early acknowledgement, tried from outside

The tester is a model that wrote none of `promise`, the classes or the first window. It had the manual, and then read the package.

## Method

Two real daemons, on 8 × 40 Mbit/s at 30 ms, each called the other from five threads for 50 s. Connections had 3 kB to 25 MB of checked bytes: uploads that close at once, uploads that await a reply, echoes and downloads. A quarter of the readers kept stopping for up to 2 s.
Every 2 to 5 s one daemon was killed, stopped, paused for up to 4 s, upgraded or reloaded with the switch turned off and on, or all paths were cut for up to 5 s. Half the runs began with 1% of loss, a third striped, and the runs took each of the four classes in turn.

A wrong byte, a clean end with bytes missing, or a connection still open 45 s after the load was a failure. So was any reset in a run with no kill or stop.

## Results

| Runs | Faults | Directions that ended whole | Resets | Failures |
|---|---|---|---|---|
| 3, with `lanes.early_ack` | No kill or stop | 1,079 | 0 | 0 |
| 7, with it | Kills or stops too | 3,724 | 133 | 0 |
| 2, without | The same | 788 | 2 | 0 |

- In 12 echoes the reader saw an end of file with bytes missing. In the 8 of them that recorded it, the same socket's writer had been given the reset, which Linux reports only once. The first 4 were not recorded so.
- One more run ended early, as a daemon did not answer after some fault. Its logs were not kept, and two more runs of that seed passed. The script may have started it before the killed one had gone.
- The two resets without the switch were each seen by one end only, so the other had never accepted them. They were not traced.

Not tried: IPv6, containers, a relay, a peer on e3a2b90a, a crowd, or little memory.

## The outside scripts, on the same day's build

`lanelab demo` and 13 of the 16 latest scripts passed. Two of the others give no `sslmode` for a PostgreSQL on another machine, which is now refused, and [the pings' failed once](../trains.md#pings-beside-128-transfers).

`audit-chaos` ran on four fresh seeds, with the switch off. Two were clean. Seeds 20102 and 20104, each with a relayed Nebula and overlapping faults, stalled flows for 3 to 7.6 s, and so did e3a2b90a on both.
On 20102 one of our two runs also ended with two tunnels from the relay to the Nebula, and the other had the known reordering toward a Nebula. e3a2b90a's one run had neither. Neither was traced.
