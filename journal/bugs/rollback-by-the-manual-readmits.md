# A rollback by the manual let revoked hosts in

**Found by** a tester, a model, that followed the manual: `v4-rollback-by-the-manual-readmits`.

**Cause.** The steps put the export beside `config.yml`, but asked for `-config DIRECTORY` only under `/etc/laneway`. A Nebula that runs on `/etc/nebula/config.yml` never read the blocklist.

**Fix.** The manual asks it of every fleet's host. No program of ours runs at that step, so there is no test, and the script, which takes the old steps, still fails.
