#!/bin/sh
# An inbox hook that hands the pushed courier binary for this machine to the node, which then tries it.
# Usage in courier.toml: inbox_hook = ["/usr/share/courier/upgrade-hook.sh"]
set -eu

[ "${COURIER_PATH##*/}" = "courier-$COURIER_PLATFORM" ] || exit 0

install -m 0755 "$COURIER_DESTINATION" "$COURIER_NEW_BINARY"
