# Three problems that `status` and `doctor` did not show

**Found by** the `operator` tester, a model. Only the last has a script, `operator-update-installs-untrusted-cert`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "Wait for a restart" was missing while something else was "not in force" | The check returned the first of its three cases | One finding has them all. Three findings would be one metric three times, which fails a scrape | `TestNoConfigProblemHidesAnother` |
| `doctor` passed a route's MTU of 9000 on a link of 1500 | It looked only at `tun.mtu` | It warns if no link in use has room. One is enough, since such a route is meant for a host's jumbo link | `TestARoutesMTUMustFitSomeLink` |
| A running host whose CA was not in its own `pki.ca`, or that was on its own blocklist, had no problem | Only loading checked that, and said so once in the log | The problem `distrusted`. It is not `certificate`, whose warning sets off the alert for expiry | `TestARunningDaemonReportsWhatItsFilesWillBreak` |

Each status costs one more signature check for each of the host's certificates.
