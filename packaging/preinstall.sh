#!/bin/sh
set -e

# The unit of 0.1.0 read one file, and this one reads its whole directory, which may hold what the daemon cannot read.
# The host keeps to that file until postinstall.sh has seen the directory pass.
if [ ! -e /etc/systemd/system/laneway.service.d/00-directory.conf ] &&
	grep -qsx 'Environment=LANEWAY_CONFIG=/etc/laneway/config.yml' /usr/lib/systemd/system/laneway.service; then
	mkdir -p -m 755 /etc/systemd/system/laneway.service.d
	umask 022
	printf '[Service]\nEnvironment=LANEWAY_CONFIG=/etc/laneway/config.yml\n' >/etc/systemd/system/laneway.service.d/00-one-file.conf
fi
