#!/bin/sh
set -e

[ "$1" = purge ] || exit 0

# The configuration is not the package's, and stays. If it follows a fleet, the state has its revocations and its present certificate.
if [ -e /etc/laneway/fleet.yml ]; then
	echo "/var/lib/laneway stays, since /etc/laneway still belongs to a fleet" >&2
else
	rm -rf /var/lib/laneway
fi
[ ! -d /var/lib/laneway-fleet ] || echo "/var/lib/laneway-fleet stays, since it holds the CA's key" >&2
