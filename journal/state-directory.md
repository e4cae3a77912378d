# The state directory

Nothing outlived a daemon. A restarted host did not know its last blocklist or which tunnels it had lost, and signed policy
and renewed certificates needed somewhere to live. An unchanged Nebula configuration names no such place.

These options were compared by reasoning. Only the chosen ones were built.

| Where | Verdict |
|---|---|
| Beside the configuration | `/etc` is read-only in the unit, and configuration tools purge or copy what is there |
| `/var/lib/laneway`, made by the daemon | Each lab host and trial run by root would leave a directory behind, and the next run at that path would inherit it |
| `$STATE_DIRECTORY` alone | `laneway -test` from a shell would not see what the daemon sees, and a binary swapped under Nebula's unit would need its unit edited |
| **`$STATE_DIRECTORY`, or `/var/lib/laneway` if it exists** | Chosen. The price is that a swapped binary remembers nothing until someone makes that directory |

| One for each | Verdict |
|---|---|
| Certificate name, as the control socket is | Two networks often give a machine the same name. The socket takes `-2` by order of start, which would swap their state |
| Key, CA or address | The first two rotate, and a renewed certificate must be found before any is loaded |
| **Path of the configuration** | Chosen. Moving the configuration forgets the state, unless `state.dir` is set. A host that changes network in place finds old files, so each reader checks what it finds |

Writers hold `flock` on the directory, because a daemon and its successor overlap. That allows one fixed temporary name for each file.
`renameio` was not used: its random names pile up if a daemon is killed repeatedly, and the directory would still need syncing.
The checksum is for files cut short by a copy or a restore, which would otherwise read as a shorter list.
