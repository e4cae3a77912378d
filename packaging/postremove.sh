#!/bin/sh
set -e

[ "$1" = purge ] || exit 0

# The configuration is not the package's, and stays, wherever it is. If it follows a fleet, the state has its revocations and its present certificate.
set -- /var/lib/laneway/*/fleet
if [ -e "$1" ] || [ -e /var/lib/laneway/fleet ]; then
	echo "/var/lib/laneway stays, since this host belongs to a fleet" >&2
else
	rm -rf /var/lib/laneway
fi
[ ! -d /var/lib/laneway-fleet ] || echo "/var/lib/laneway-fleet stays, since it holds the CA's key" >&2
