#!/bin/sh
set -e

getent group laneway >/dev/null || groupadd --system laneway
getent passwd laneway >/dev/null ||
	useradd --system --gid laneway --no-create-home --home-dir /nonexistent --shell /usr/sbin/nologin laneway

# An upgrade restarts a running daemon. A first install starts nothing, since there is no configuration yet.
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart laneway.service || echo "laneway did not restart: see journalctl -u laneway" >&2
fi
