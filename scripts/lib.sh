# Shared by the scripts in this directory. It leaves the shell in the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# sudo resets PATH, which loses a Go that was unpacked in its usual place.
PATH=$PATH:/usr/local/go/bin:/usr/sbin:/sbin
tools=${XDG_CACHE_HOME:-${HOME:-/root}/.cache}/laneway-tools

step() { printf '\n== %s (at %ds)\n' "$1" "$SECONDS"; }

die() {
	echo "$0: $1" >&2
	exit 1
}

command -v go >/dev/null || die "needs Go on PATH: go.mod names the version"

# take_turn PATH waits until no other script is making that entry of the tools' folder, and keeps others out until this one ends.
take_turn() {
	mkdir -p "$tools"
	exec 9>"$1.lock"
	flock 9
}

# go_tool PACKAGE VERSION builds a pinned tool once, outside go.mod, and puts it first on PATH.
go_tool() {
	local name=${1##*/}
	local dir=$tools/$name-$2
	[[ -x $dir/$name ]] || GOBIN=$dir CGO_ENABLED=0 go install "$1@$2"
	PATH=$dir:$PATH
}

# use_ipsec_mb points cgo at version 2 of the cipher library, if the installed one is older and Debian 13's can be had.
# It sets ipsec_mb to the root of the one in use.
use_ipsec_mb() {
	ipsec_mb=""
	dpkg --compare-versions "$(dpkg-query -W -f '${Version}' libipsec-mb-dev)" lt 2 || return 0
	if ipsec_mb=$(scripts/fetch-ipsec-mb); then
		export CGO_CFLAGS="-O2 -I$ipsec_mb/usr/include" CGO_LDFLAGS="-L$ipsec_mb/usr/lib/x86_64-linux-gnu"
	else
		echo "without Debian 13's libipsec-mb-dev, the cipher is slower on processors that lack AVX-512" >&2
	fi
}
