# `ctl -config FILE reload` never reached the daemon if FILE had a mistake

**Found by** a tester, a model.

**How it showed.** It printed the mistake and exited 1. New blocklist entries in the same file were not applied, though any other reload applies them.

**Cause.** `ctl` loaded and validated the whole configuration to learn the socket's path.

**Fix.** If that fails, `config.Salvage` gives what can still be read, and the socket is checked against `pki.cert` as before. A broken `pki.ca` no longer hides that certificate.

**Limit.** If the mistake hides which daemon is meant, as when the only file is not YAML, `ctl` prints it and asks none. `-socket` still works.

**Tests.** `TestCtlReloadsTheBlocklistOfAConfigWithAMistake` and `TestSalvageReadsWhatAMistakeLeaves`.
