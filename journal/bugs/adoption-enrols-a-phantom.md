# Adoption enrolled a host that never ran

**Found by** a tester, a model. Script: `admin-adoption-enrols-a-phantom`.

**How it showed.** On a host whose unit ran from `/etc/nebula`, `laneway join TOKEN && laneway reload` exited 0. It had made a new host in `/etc/laneway`. The real one followed no fleet, and admitted a revoked host.

**Cause.** `--dir` defaulted to `/etc/laneway`, whatever the daemon read. Nothing checked that the daemon read a directory at all.

**Fix.** `join` takes the path from the daemons that run in its network namespace, and from the unit. It refuses, before it uses the token, if they differ or if the path is a file. Nor does it make a new host by default on a machine whose `/etc/nebula` has a certificate of this fleet.

**Tried or considered.** Asking the daemon's API would miss a running 0.2.0, so it reads the command line of the process that holds the control socket. Searching all processes by name would let any user steer root's token into a directory of theirs. Writing `fleet.policy` into a single configuration file would spare a restart, but such files usually belong to configuration management, which would take it out again.

**Cost.** A host that runs from one file needs a restart before it can join. With no `--dir`, a daemon is still missed if it runs outside the unit with a `control.socket` elsewhere, but `laneway reload` then fails too.

**Test.** `TestAdoptionOfAHostThatCameFromNebula`, under systemd, and `TestTheUnitsPathIsReadAsSystemdDoes`.
