#!/bin/sh
set -e

# Back on 0.1.0, whose unit reads one file, the next restart would drop the blocklist beside it.
# For a change of version, dpkg passes "upgrade" and rpm passes 1.
own=/etc/systemd/system/laneway.service
if { [ "$1" = upgrade ] || [ "$1" = 1 ]; } && [ ! -f $own ] && [ ! -e $own.d/00-one-file.conf ] &&
	grep -qsx 'Environment=LANEWAY_CONFIG=/etc/laneway/config.yml' /usr/lib/systemd/system/laneway.service; then
	umask 022
	mkdir -p $own.d
	printf '[Service]\nEnvironment=LANEWAY_CONFIG=/etc/laneway\n' >$own.d/00-directory.conf
	[ ! -d /run/systemd/system ] || systemctl daemon-reload # rpm runs no script after this one
	echo "The unit's default stays all of /etc/laneway, by $own.d/00-directory.conf" >&2
fi
