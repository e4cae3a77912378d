# The local sockets of Nebula 1.12

## The problem

Nebula 1.12 has `nebula ctl`, on by default, and an info socket that proxies ask who holds an address. After a swap `ctl` exited 2,
and `local_api` was an unknown key. An outside script asks for a peer's name by both sockets and by `ctl`: none of the 3 worked, and now all do.

1.12 could not be built, so the protocol comes from reading its source and its tests' recorded output. No real `nebula ctl` has talked to us.

## The design

`internal/nebulaapi` translates. It takes status and reloads from our own API's backend. That API has no whole certificates, relay entries or
sources of addresses, so the daemon adds those calls in the process, and our released JSON stays as it was. A listing asks for one host at a time, so
that the control goroutine serves handshakes in between. JSON names and the layout of data are Nebula's, and the sentences are ours.

### Who has the default path

| Option | Outcome |
|---|---|
| Every daemon tries it | Each lab and test would write to the machine's `/var/run`, and could take it before the real daemon |
| Only a daemon in process 1's network namespace | The unit hides process 1, and a service in a namespace would lose what it had under Nebula |
| Beside our own socket | Nebula's clients do not look there, and our commands, released ones too, would count two daemons |
| **A daemon whose own socket is in a directory of `/run`** | Chosen. Labs already set `control.socket`, and a Nebula configuration never does |

The first daemon keeps it. A live socket is never replaced, and losing the default is only logged.

### The unit

`RuntimeDirectory=nebula` was not tried: systemd would give a running Nebula's files to our user, and delete them at the stop.
Nor may the directory stay ours, as Nebula refuses one that another user owns, which would break a rollback.

The first attempt made the directory before the start, and removed it after the stop. The guess that a `+` command is outside the whole sandbox was wrong:
`ReadWritePaths` still makes it a mount point there, and the removal failed with `EBUSY`. So the unit takes an empty directory from root, and gives it back.

### Upgrades

The sockets close and reopen, as the metrics listener does. With a question every millisecond, four upgrades left gaps of 9.5 to 11.9 ms between answers,
in which 3 to 6 connections found no socket. None got a wrong or cut answer.

Handing over the descriptors would close that gap, and was not built. A downgrade to da8302b would leave a socket that nobody serves or removes.

### Found on the way

`api.Listen` waited without limit for a lock on the socket's directory. Ours is private, but anyone can lock a directory of Nebula's that has mode 0755,
and would so have stopped every reload. The wait is now 3 s.

## Not the same

- `messageCounter` counts the data packets of all lanes, as a tunnel has many counters. A pending handshake's indexes are 0.
- `lighthouse.query.dropped` counts Nebula's full queue of queries. Ours wait only for a tunnel, so it counts that queue's overflows, whatever the message.
- `print-relays` has one row for each relay tunnel, where Nebula repeats it for each entry.
- `group: 007` still matches `007`, with a warning. Reading it as `7` would change whom a released configuration admits.
