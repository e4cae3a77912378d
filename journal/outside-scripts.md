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
| `record-chaos`, seed 689160, twice | In the second run, a Nebula 1.10.3 and a Laneway, both behind random-port NATs, stalled for up to 21 s after a da8302b host restarted. It resembles [a known bug](bugs/relayed-nebula-is-stranded.md), and is not traced |
