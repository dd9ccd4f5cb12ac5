#!/bin/sh
# An inbox hook that installs a pushed courier binary for this machine, and restarts the node.
# Usage in courier.toml: inbox_hook = ["/usr/share/courier/upgrade-hook.sh"]
# An argument replaces the directory in which the unit looks for a pushed binary.
set -eu
installed=${1:-/var/lib/courier/bin}/courier

case $(uname -m) in
x86_64) architecture=amd64 ;;
aarch64) architecture=arm64 ;;
*) architecture=armv7 ;;
esac
[ "${COURIER_PATH##*/}" = "courier-linux-$architecture" ] || exit 0
# The restart can keep the node from recording that this hook has run.
if cmp -s "$COURIER_DESTINATION" "$installed"; then
	exit 0
fi

install -D -m 0755 "$COURIER_DESTINATION" "$installed.new"
"$installed.new" config check --node-directory .
sync "$installed.new"
mv "$installed.new" "$installed"
sync "${installed%/*}"
kill "$PPID"
