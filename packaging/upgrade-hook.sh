#!/bin/sh
# An inbox hook that hands the pushed courier binary for this machine to the node, which then tries it.
# Usage in courier.toml: inbox_hook = ["/usr/share/courier/upgrade-hook.sh"]
set -eu

case $(uname -m) in
x86_64) architecture=amd64 ;;
aarch64) architecture=arm64 ;;
*) architecture=armv7 ;;
esac
[ "${COURIER_PATH##*/}" = "courier-linux-$architecture" ] || exit 0

install -m 0755 "$COURIER_DESTINATION" "$COURIER_NEW_BINARY"
