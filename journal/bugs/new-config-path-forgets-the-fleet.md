# A new `-config` path dropped the fleet's revocations

**Found by** the `admin` tester, a model, as a lead.

**How it showed.** With `LANEWAY_CONFIG` changed from the directory to its `config.yml`, a member read neither `fleet.yml` nor its stored blocklist, and admitted revoked hosts with no warning. With the directory moved, it went back to the policy and certificate that it had joined with.

**Cause.** The state folder is named after that path. The same happened when `/var/lib/laneway` appeared on a machine whose state had been in the configuration's directory.

**Fix.** Unless `state.dir` is set, the fleet's state is read from whichever default folder has the newest policy for this host's key. It is still written only to the host's own.

**Not chosen.** Naming the folder after the key would lose it with each new key, and 0.2.0 could not find it after a downgrade.

**Test.** `TestAHostKeepsItsFleetsStateUnderAnotherConfigPath`.
