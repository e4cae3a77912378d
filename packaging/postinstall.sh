#!/bin/sh
set -e

getent group laneway >/dev/null || groupadd --system laneway
getent passwd laneway >/dev/null ||
	useradd --system --gid laneway --no-create-home --home-dir /nonexistent --shell /usr/sbin/nologin laneway

# A first install starts nothing, since there is no configuration yet.
[ -d /run/systemd/system ] || exit 0
systemctl daemon-reload
pid=$(systemctl show --property MainPID --value laneway.service)
[ "${pid:-0}" != 0 ] || exit 0

# A daemon that could not start again is better left running. The test has the daemon's own user and arguments.
user=$(systemctl show --property User --value laneway.service)
cd /
if { cat "/proc/$pid/cmdline" && printf '%s\0' -test; } | xargs -0 runuser -u "${user:-root}" -- >/dev/null; then
	systemctl try-restart laneway.service || echo "laneway did not restart: see journalctl -u laneway" >&2
else
	echo "The old laneway is still running. Correct its configuration, then run: systemctl restart laneway" >&2
fi
