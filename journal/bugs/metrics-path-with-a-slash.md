# `stats.path: /metrics/` did not serve `/metrics`

**Found by** the `clients` tester, a model, who saw Nebula 1.11.1 serve it where we gave 404.

**Cause.** We compared whole paths. Go's `ServeMux` takes one that ends in a slash for all below it, and redirects the form without the slash.

**Fix** (`metrics/prometheus.go`). All of those are served, with no redirect.

**Test.** `TestAPathThatEndsInASlashCoversMore`.
