#!/bin/sh
set -e

# For a removal, as opposed to an upgrade, dpkg passes "remove" and rpm passes 0.
if [ "$1" = remove ] || [ "$1" = 0 ]; then
	[ ! -d /run/systemd/system ] || systemctl disable --now laneway.service laneway-fleet.service laneway-agent.service || true
	[ ! -d /run/systemd/system ] || systemctl stop laneway-guard.service || true
fi
