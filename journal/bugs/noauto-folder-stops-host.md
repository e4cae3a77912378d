# A `noauto` mount stopped the daemon, and one behind a link was missed

**Found by** the `operator3` tester, a model. Script: `operator3-noauto-folder-stops-host`, `operator3-fstab-mount-still-missed`.

**How it showed.** An empty folder for a stick stopped a host that Nebula starts. A share that `fstab` named through a link was not waited for, and a revoked host was admitted.

**Cause.** [The check for an empty mount point](blocklist-behind-broken-folder-link.md) read no options, took every unit for enabled, and compared a resolved path with unresolved ones.

**Fix.** It passes over `noauto` entries and units that are not enabled, and resolves an entry whose last name is the folder's. Resolving every entry could hang on a dead server.

**Test.** `TestAFolderThatAwaitsItsMountIsRefused`.
