# The testers' scripts, with windows, striping and relayed lanes

Models wrote a script for each bug that they found from outside. Another ran them once at 111535d, four at a time on a shared machine. These failed:

| Script | Result |
|---|---|
| 15 `operator-*` scripts | They stop with a Python error at once. They take their commands from the manual's Bash, which `laneway fleet` replaced |
| `check-verdict-loss` | It wants loss named as the limit. With repair the verdict is `paths_full`, as `TestRepairedLossIsShownButNotBlamed` wants |
| `check-dead-paths-from-nebula` | TCP stalled for 7.8 s. It fails at da8302b too |
| `check-storm` | Tunnels took 6 s, for a limit of 4. In twelve more runs, with outages of 2 to 20 s, they took 0.4 to 1.7 s, and da8302b 0.4 to 2.1. Not traced |
| `field-throttled-lane-is-kept` | 14 s on a throttled path, for a target of 5 |
| `user-hard-nats-get-no-lanes` | 72% of the paths, for a limit of 75 |
| `record-chaos`, seed 689160, twice | In the second run, a Nebula 1.10.3 and a Laneway, both behind random-port NATs, stalled for up to 21 s after a da8302b host restarted. It resembles [a known bug](../bugs/relayed-nebula-is-stranded.md), and is not traced |

## The rerun after e63b8897

Models ran each script once, on busy cores, at commits from e63b8897 to ba122c89 and aeee1187. `record-chaos` was not run, and `audit-chaos` has [its own page](chaos-on-fresh-seeds.md). `lanelab demo` passed. All passed but these:

| Script | Result |
|---|---|
| `check-dead-paths-from-nebula` | TCP stalled for 7.5 s: [open](../bugs/tcp-stalls-with-nebula.md) |
| `user-hard-nats-get-no-lanes` | 60% of the paths, where it wants 75. It misses that rate at 0.2.0 too |
| `operator-loss-alert-never-fires` | Missed one reading of 132, and then passed four times |
| `field-pace-holds-fast-nebula-back` | Made no tunnel. The build of Nebula that it needs was not there |
| `ledger-own-lighthouse-is-the-second-copy`, `ledger-second-restore-wipes-the-ledger` | Their set-up needs a join that no counting ledger stores, which is now refused |
| `ledger-restore-blocks-for-ever` | Takes the export's digest for an entry. A corrected copy passes |

## The rerun after 316aa351

Each script ran once on busy cores: those of the packet path at a9bf03a5, and the fleet's at d53101e7. The `record-*` scripts were not run. Of 205, all passed but the three `ledger-*` and `field-pace-holds-fast-nebula-back` above, and these:

| Script | Result |
|---|---|
| `user-downloads-into-a-nat`, `user-hard-nats-get-no-lanes` | Each missed its rate. Side by side on four cores, 316aa351 missed it by as much |
| `field-throttled-lane-is-kept` | 15 s on a throttled path. It depends on the machine's speed, and was not run again |
| `packets-changed-cap-drops` | Lost 8 datagrams. Beside busy loops, 316aa351 loses as often |
| `audit-paused-relay-reorders-from-nebula` | A daemon did not start, as the kernel refused its IPv6 route. Not run again |
| `admin-purge-deletes-a-members-state`, `admin-unit-cannot-read-what-root-signs` | Stopped early when run from a linked work tree. Both pass from a clone |
