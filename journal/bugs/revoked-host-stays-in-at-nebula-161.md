# Partly open: a revoked host stays in at a Nebula 1.6.1

> **Open: someone is let in.** Nebula 1.6 keeps a revoked host's tunnel until you restart it.

**Found by** the `ops3` tester, a model: `ops3-revoked-host-stays-in-at-nebula-161`.

**How it showed.** The Nebula ran from `init`'s file, and got its blocklist and a SIGHUP, as `block` asked. 30 s later the revoked host still reached it through its old tunnel.

**Cause.** 1.6.1 closes such a tunnel only under `pki.disconnect_invalid`, which is off by default, and which it reads only at the start. By its source, 1.7.2 always closes it.

**Fix.** `init` sets that key in each new file with a version 1 certificate, the only kind that 1.6 can run. The tester's script then passes. The tunnel closes at Nebula's next check of it, not at once.
`block` asks for a restart of every 1.6.

**A wrong guess.** For a while the page excused a 1.6 with the key from that restart. Another tester, a model, showed that an idle tunnel is not checked: a minute after the revocation,
the revoked host opened a new connection, and had 6 s before the tunnel closed (`vguard4-161-from-init-keeps-revoked-host`). Files from an earlier `init` lack the key, too.

**Cost.** A later file's `false` does not override a `true`, so the key must be turned off in that file. Such a 1.6 or 1.7 also drops expired peers, as later releases do.

**Still open:** a 1.6 that was started without the key, and is only reloaded. No file can mend that: its firewall never asks the blocklist, and nothing else that a SIGHUP reloads looks at its tunnels.

**Failed attempts,** together on a real 1.6.1, each with a SIGHUP: a file that sets the key, a changed firewall, and a new certificate for the Nebula. The revoked host stayed in.

**Rejected.** Restarting it from the script, which does not reach Nebula hosts or know how they are run.

**Tests,** in `packaging`, on a real 1.6.1: `TestRevocationAtAnOldNebulaFromInit`, `TestRevocationAtAnOldNebulaThatIsRestarted`, and `TestRevocationAtAnOldNebulaThatIsOnlyReloaded` as an expected failure.
