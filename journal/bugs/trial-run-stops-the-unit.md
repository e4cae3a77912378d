# One run by hand kept the unit from starting

**Found by** a tester, a model. Script: `admin-trial-run-stops-the-unit`.

**How it showed.** After `join` and `sudo laneway -config /etc/laneway`, the unit failed with "open /etc/laneway/state: permission denied".

**Cause.** With no `/var/lib/laneway` yet, root's daemon kept its state inside the configuration, and the loader refuses a folder that it cannot list, as that may hold a blocklist.

**Fix.** On a member, the loader passes over a closed `state` folder at the top, if it has the mode that the daemon gives it.

**Tried or considered.** Making `/var/lib/laneway` at installation would leave root's folder inside that, where the unit could not store. Skipping the name on every host could hide an operator's blocklist.

**Cost.** The unit starts without what the trial had stored, and catches up before it admits a peer. If such a host later loses `fleet.yml`, it is refused again, with that message.

**Test.** `TestTheUnitStartsAfterATrialRunAsRoot`, under systemd.
