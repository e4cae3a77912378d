# Seeing and renewing a fleet

## Series by group

No series named a peer, which kept 900 hosts from making 810,000 sets of series, but left no way to see that one site's traffic was slow.
Certificate groups are the names that operators already give to sites and roles.

| Option for a group's rate | Why not |
|---|---|
| Sum the peers' present rates, as a gauge | A scrape every 15 s sees a moment, and misses bursts |
| Sum the tunnels' totals | The sum falls when a tunnel is replaced, which Prometheus reads as a restart, and so as a huge rate |
| Count by group in the data path | Exact, but a peer is in any number of groups, and it costs those who export nothing |
| **Add each tunnel's rise since the last scrape** | Chosen. It misses what a tunnel carries between its last scrape and its end |

Single peers are named in `stats.peers` and not in the scrape's URL, because the endpoint has no authentication. A group's name is a peer's text, and one
byte of invalid UTF-8 in a label fails a whole scrape, so the dashboard's test gives every host such a group.

## `cert renew`

It re-signs what a file says, so three things that looked like conveniences turned out to be ways in:

- Renewing without checking the old signature lets whoever supplies a file choose its groups. The old CA must be named, though it may have expired.
- A renewed certificate has a new fingerprint, so `renew *.crt` would readmit a revoked host. Hence `--blocklist`.
- The old certificate stays valid, with the same key, so revoking by the present fingerprint leaves the earlier one working. Hence `replaced.pem`.

The default lifetime is the old one's and not, as in `sign`, the CA's: otherwise one renewal turns a day's certificate into a year's.

## Idle peers

A tunnel was renewed only at a check that had heard something, as in Nebula, so that an idle one costs nothing. The manual said "within seconds",
and an idle peer kept the old certificate until its CA was removed (`TestCertificateRenewalReachesIdlePeers`). Closing idle tunnels instead would be cheaper,
but a peer behind a NAT could then not be reached without a lighthouse. They now handshake once. If that gets no answer the tunnel is tested, so that a peer
that has gone is not dialled every 30 s for ever.

## Scripts for real hosts

The page's scripts were tested with `cp` for `scp`, as root, on daemons started by hand. With the package they left files that the unit could not read, and the unit read only `config.yml`, so a
revocation succeeded everywhere and shut out nobody. `TestFleetPage` now runs them with OpenSSH, on the real package under systemd, with one host off.

| Choice | Instead of | Why |
|---|---|---|
| The unit reads the directory | Scripts that rewrite `config.yml` | Hosts that followed the old page already have an unread `blocklist.yml`, and a migrated host's file is its own |
| The package restarts a daemon whose path has changed | A handover, which keeps the path | One gap, against a later revocation that does nothing |
| One `update`, which sends all that a host should have | A script for each step | A host that missed any number of steps catches up with one command |
| Each host tries the files, and the script then compares digests | One check on the CA's machine | Only the host has the rest of its configuration, and only the daemon knows what it reads |
| Chains of `&&` | `set -e` | The scripts are pasted into shells |

"Missed a push" took the majority to be right, which is wrong just when a push has mostly failed. The fleet has no serial number, so the order comes from the content: blocklists grow, and the mean start of the trusted CAs
rises at both steps of a change. The time at which a digest first appeared, or a file's, would be fooled by a host that comes back after a long time off. Shortening a blocklist still reads backwards.
