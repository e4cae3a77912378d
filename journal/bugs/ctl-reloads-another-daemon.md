# `ctl -config` reloaded another overlay's daemon

**Found by** the `clients` tester, a model. Script: `clients-ctl-reloads-another-daemon`.

**How it showed.** On a machine in two overlays, `ctl -config SECOND reload` said "Reloaded" and exited 0. It had reloaded the first, and the second's blocklisted peer stayed in.

**Cause.** Neither configuration named a socket, the first daemon had the default one, and nothing checked who answered.

**Fix.** `ctl` first asks for the daemon's certificate. It must have the configuration's networks, and its issuer, its name or its key. Two configurations that name the same socket are checked too.

**Wrong turns.** The key alone, or the fingerprint, would refuse the very reload that brings in a new one.
So did the name or the key, for a host that was renamed, as `cert sign` then makes a new key too. A later tester found that: `t-clients-ctl-refuses-its-own-renamed-daemon`.

**Cost.** Once `pki.cert` has other networks, which need a restart, or cannot be read, `ctl` needs `-socket`.

**Test.** `TestCtlRefusesTheSocketOfAnotherDaemon`.
