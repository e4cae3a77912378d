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

# go_tool PACKAGE VERSION builds a pinned tool once, outside go.mod, and puts it first on PATH.
go_tool() {
	local name=${1##*/}
	local dir=$tools/$name-$2
	[[ -x $dir/$name ]] || GOBIN=$dir CGO_ENABLED=0 go install "$1@$2"
	PATH=$dir:$PATH
}
