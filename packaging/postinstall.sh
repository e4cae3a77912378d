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

program=$(head -z -n 1 "/proc/$pid/cmdline" | tr -d '\0')
user=$(systemctl show --property User --value laneway.service)
cd /

# Its own user finds only the unit's daemon. Status 4 asks for a restart, and 3 says that its socket is elsewhere.
status=0
runuser -u "${user:-root}" -- "$program" upgrade || status=$?
if [ "$status" = 0 ]; then
	exit 0
elif [ "$status" -ge 3 ] && tail -z -n +2 "/proc/$pid/cmdline" | xargs -0 runuser -u "${user:-root}" -- "$program" -test >/dev/null; then
	systemctl try-restart laneway.service || echo "laneway did not restart: see journalctl -u laneway" >&2
else
	# A daemon that could not start again is better left running.
	echo "The old laneway is still running. Remove the cause, then run: laneway upgrade" >&2
fi
