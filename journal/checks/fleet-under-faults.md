# The fleet under overlapping faults, and its new guards

The tester is a model that wrote none of the code. It ran real daemons in network namespaces at c4aad198, and some reruns at c7581d83, on four cores that up to about 15 fleets shared, so times are loose.
The scripts are in [`experiments/fleet-check`](../../experiments/fleet-check). Under the faults that the fleet is said to survive, it found no confirmed change lost. It found four faults in the guards, and fixed them itself. A second model read those fixes.

## What is promised

From [the manual](../../docs/fleet-operations.md#while-a-lighthouse-is-down) and [the quorum's table](../fleet-quorum.md#which-faults-are-survived-together). A command is *confirmed* if it exits 0. Any other may or may not have taken effect.

| Promise | What the record must show |
|---|---|
| Nothing confirmed is lost | After a last restore from an old backup, `status`, `policy` and `log` have each join, leave, revocation, and change of groups or rules |
| Nothing is given twice | No address or name has two hosts. No token is used too often, or after its withdrawal. A replacement has the old address and the present groups |
| An old database catches up before it answers | Each `export` blocks every certificate whose revocation, demotion, replacement or leave was confirmed before it began |
| Nobody is blocked for nothing | No other join's certificate is on the last blocklist |
| Renewals go on, and are on record | A host with certificates of 60 s connects at the end, and its revocation blocks each that is still valid |
| A revoked host stays out | From 2 s after `revoke` it reaches neither a server that is being killed, nor one that also loses its state each time |
| No policy goes back | A server's serial never falls |
| A dead minority stops nothing | Once the other faults end, a token and a join succeed with no operator |
| No command hangs or crashes | |

## Random faults

Each lighthouse, authority and database has its own thread of faults, and the network two: kills, pauses, partitions, one-way cuts, and old or empty disks. PostgreSQL has two authorities. A run has these epochs, of 30 to 80 s:

1. The database goes back, with the disks of a minority of lighthouses.
2. The database is sound, and all lighthouses' disks but one go back.
3. A minority is dead for good, and the database goes back. With five, first one is dead and another goes back.

| Seed | Database | Lighthouses | Faults | Commands | Begun under two faults or more | Confirmed changes | Slowest join after an epoch |
|---|---|---|---|---|---|---|---|
| 7001 | SQLite | 3 | 59 | 779 | 160 | 373 | 2.9 s |
| 7012 | SQLite | 3 | 155 | 1,550 | 451 | 733 | 2.1 s |
| 7003 | SQLite | 5 | 86 | 1,038 | 173 | 538 | 2.4 s |
| 7002 | PostgreSQL | 3 | 74 | 725 | 190 | 320 | 2.9 s |
| 7004 | PostgreSQL | 5 | 112 | 985 | 291 | 433 | 3.0 s |
| 7008 | SQLite | 3 to 5, changing, with sound disks | 66 | 1,070 | 212 | 566 | 2.3 s |
| 7009 | PostgreSQL | The same | 77 | 781 | 222 | 357 | 2.9 s |
| 7005 | SQLite | 3, upgraded from e3a2b90a in epoch 1 | 69 | 1,092 | 260 | 517 | 1.8 s |
| 7014 | SQLite | 5, the same | 133 | 1,678 | 352 | 826 | 1.4 s |
| 7006 | PostgreSQL | 3, the same | 78 | 1,086 | 268 | 498 | 3.1 s |

Every promise held in these ten, which also had 98 certificates of the renewing host. The slowest command took 27 s. With every disk taken back and `--trust-database`, as a test of the checker, it reported 257 violations.

**An eleventh run, seed 7013 on PostgreSQL, stopped granting for good.** The database went back to a snapshot that had been taken while it was empty. An authority fills an empty database only as it starts, so both ran on, and logged `the fleet's database is empty: start 'laneway fleet serve'`.
The script restarted one after emptying the database, but not after that. No join worked at the end of epoch 1, and the script went on to empty the other two ledgers. With the database and all three gone, confirmed changes were lost, and the checker reported 57 violations. The fleet waited for `--trust-database`, as the table says.
The manual now says that it takes a start, and the script restarts an authority in both cases. A second model read that change. It leaves every check as it was, and gives a snapshot of an empty database the restore that the script always gave an empty one. With it, the same seed held every promise, through 179 faults and 1,699 commands.
A running authority has [since been made to fill it](../fleet-quorum.md#an-emptied-postgresql).

An authority that starts while PostgreSQL is out of reach exits. Its unit starts it again, and here the script did.

## Aimed faults

| Case | Result |
|---|---|
| A bare majority stores a revocation and a token's last use. After a power cut the laggards return with one holder that is empty (of three, and of five), an old copy, or dark | A starting server keeps the revoked host out, and an old database grants nothing. Both open in 0.8 to 1.2 s once a sound holder returns |
| Two live copies of the database, with the majority moved from one to the other | Only the one with the majority grants, and the second learns of the first's join |
| `laneway upgrade` from e3a2b90a, host by host, with a join and a revocation after each | All work. A TCP connection waited 33 ms at most. The release's backup then catches up with one lighthouse dead |
| A server that stays on e3a2b90a | It shuts out a replaced key, a host that has left and an ended guest, and is shown as not applying settings |

## The earlier testers' scripts

| Scripts | Result |
|---|---|
| 41 of `ledger-*` and `policy-*`, with `sslmode=disable` added | 40 pass. `policy-earlier-version-is-not-renewed` has the former default network, 10.42, and passes with 10.76 |
| `ledger-chaos --rotate`, on each database | Both pass, with 3 and 4 new CAs |
| `fleet-availability`, but for `island-long` | As in [the quorum's figures](../fleet-quorum.md#measured): 2.6 s after a power cut with one site dark, and 12.3 to 12.8 s with no authority. A cut-off site that reboots whole stays shut, as stated |

## The guards

About 300 cases ran on SQLite, most of the refusals also after a restore. The issuer was the script's own.

| Guard | Refused, or held |
|---|---|
| `--replace` | The old key, a second token, a spent, withdrawn or expired one, another name or host, a lighthouse, and a group lost meanwhile. One of eight racers wins |
| `--until` | The guest from a second after its date, also after a change of groups, an export, a replacement or a new CA. The farm's token does not prolong it |
| `leave` | The old key with any token, a lasting or revoked host's leave, and a leave that no ledger stores |
| `identities` | Wrong audience, times, claims, issuer, key or algorithm. A used token, with its twin signature or spare bits. Other names, and groups in the claims. Rules that would admit too many |
| `settings` | 27 keys in 12 spellings each, such as aliases, merges and escapes, with `--force`. A path in `stats.listen` makes no file or socket |
| `laneway agent`, with Nebula 1.11.1 and 1.9.5 | A revocation, demotion and replacement each shut the host out within 5.5 s, the probe included. The blocklist outlasts a restore and the agent's lost or old state |
| Hosts' text | Escapes and markup in names, groups, versions, problems and ID tokens stay text in `status`, `log`, `report`, the logs, and the page in Chromium |

| Found, and fixed | Test |
|---|---|
| An ID token with another `aud` and a claim `AUD` joined, and so did an expired one with `EXP`. It takes an issuer that lets its customers name claims | `TestWrongIDTokensAreRefused` |
| The token that `revoke` suggests for a guest had no `--until`, and so made it a member for good | `TestARevokedGuestIsOfferedATokenThatEnds` |
| An ended guest that repeated its `join` was told that it had joined. It stayed shut out | `TestAGuestEnds` |
| A newline in a name that `nebula-cert` had signed added keys to the configuration of that host's replacement. A control character failed the join | `TestANameDoesNotBecomePartOfASuccessorsConfiguration` |

One message misleads, and stays.
`join` tells a guest that is prolonged after its date to reload, which fails on the expired certificate. The daemon returns by itself within a minute, or by a restart, as the manual now says.

## Again at 7fb4d868

Another model ran these scripts, once each, after its own changes to trials, leases and the filling of a database.

| Scripts | Result |
|---|---|
| The 41 of `ledger-*` and `policy-*`, with the same two edits | All pass, before and after those changes |
| `ledger-chaos` on PostgreSQL, and with `--rotate` on each database | Nothing wrong |
| `fleet-availability`, but for `island-long` | Each step works, in 2.5 s at most, or 11.6 to 12.5 s where all reboot with no authority. A cut-off site that reboots whole stays shut, as stated |
| `fleet-upgrade-in-place` | All 23 checks hold. The connection waited 37 ms |
| `fleet-overlap-chaos --upgrade`, seed 7105 | Every promise held, through 73 faults and 1,393 commands |
| The same with `--postgres --refill`, seeds 7013 and 7104 | Every promise held, through 256 faults and 2,283 commands. Nine faults emptied the database |
| `variants` of a rules file, a token and an ID token | Of 48, 41 meant the same, and 7 were refused with their cause |

`TestTheManualsFarmUnderSystemdBesideAnOldRelease` now runs the manual's own blocks for settings, the report, the log, a replacement, a guest, an ID token and `leave`, with a host on e3a2b90a.
It found that the example of an identity refused the example of a join, by its `name`, and that `token --replace` failed just after the authority's start. Both are fixed.

## Not covered

- The rows of the table that lose data, since no lighthouse's disk was rewound in place. Faulty clocks, torn writes, and a lighthouse beside the database.
- Crowds: no fleet had over 300 hosts on record. `rotate-ca` ran under one fault at a time.
- ID tokens, guests and the agent on PostgreSQL. A real issuer, macOS and Windows.
- A host that sends requests which no build of Laneway would.
