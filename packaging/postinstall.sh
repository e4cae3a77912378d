#!/bin/sh
set -e

for user in laneway laneway-fleet; do
	getent group $user >/dev/null || groupadd --system $user
	getent passwd $user >/dev/null ||
		useradd --system --gid $user --no-create-home --home-dir /nonexistent --shell /usr/sbin/nologin $user
done

unit() { systemctl show --property "$1" --value laneway.service; }

# This runs outside the unit's sandbox, so the program and its arguments come only from files of root's.
# A daemon can rewrite its own command line. Its user finds only the unit's daemon.
cd /
user=laneway
[ ! -d /run/systemd/system ] || { systemctl daemon-reload; user=$(unit User); }
laneway() { runuser -u "${user:-root}" -- /usr/bin/laneway "$@" </dev/null; }

# A first install starts nothing, since there is no configuration yet.
[ -d /run/systemd/system ] || exit 0
systemctl try-restart laneway-fleet.service || echo "laneway-fleet did not restart: see journalctl -u laneway-fleet" >&2
systemctl try-restart laneway-agent.service || echo "laneway-agent did not restart: see journalctl -u laneway-agent" >&2
pid=$(unit MainPID)
[ "${pid:-0}" != 0 ] || exit 0
# A handover starts no unit.
systemctl start laneway-guard.service || true

config=$(unit ExecStart | sed -n 's/.* --\?config[ =]\([^ ]*\).*/\1/p')
if [ "$config" = '${LANEWAY_CONFIG}' ]; then
	config=$({ unit Environment | tr ' ' '\n'; grep -ahs '' /dev/null $(unit EnvironmentFiles | sed 's/ (.*//'); } | tr -d "\"'" |
		sed -n 's/[[:space:]]*$//; s/^[[:space:]]*LANEWAY_CONFIG[[:space:]]*=[[:space:]]*//p' | tail -n 1)
fi
# A handover keeps the path, so a daemon that was started with another needs a restart, or it would miss a blocklist.
moved=
tr '\0=' '\n\n' <"/proc/$pid/cmdline" | grep -qxF -- "$config" || moved=${config:+yes}
retry="laneway upgrade" restart="systemctl restart laneway"
[ -z "$moved" ] || retry=$restart

# Status 4 asks for a restart, and 3 says that the daemon's socket is elsewhere.
status=0
laneway upgrade || status=$?
[ "$status" != 0 ] || [ -n "$moved" ] || exit 0
if [ "$status" != 1 ] && laneway -config "$config" -test >/dev/null; then
	systemctl try-restart laneway.service || echo "laneway did not restart: see journalctl -u laneway" >&2
elif [ "$status" = 1 ]; then
	echo "The old laneway is still running. Remove the cause, then run: $retry" >&2
else
	# A daemon that could not start again is better left running.
	echo "laneway is still running as it was started. Remove the cause, then run: $restart" >&2
fi
