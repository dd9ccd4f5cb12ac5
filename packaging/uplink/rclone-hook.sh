#!/bin/sh
# A delivery hook that uploads each delivered file with rclone. docs/base.md shows its configuration.
#
# Usage: rclone-hook.sh copy|move REMOTE
#   The newest version of a file goes to REMOTE/files/STATION/PATH, and every other version to
#   REMOTE/versions/. "move" also deletes the base's copy after the upload.
set -eu
case "$#:${1-}" in
2:copy | 2:move) ;;
*) echo "usage: $0 copy|move REMOTE" >&2 && exit 2 ;;
esac
case $2 in
*: | */) prefix=$2 ;;
*) prefix=$2/ ;;
esac

# After a crash the hook can run again for a file that it has already moved.
[ -e "$COURIER_DESTINATION" ] || exit 0

directory=versions/late
[ "$COURIER_IS_CURRENT" = false ] || directory=files

# --ignore-times uploads a new version that has the size and the modification time of the previous one.
rclone copyto --ignore-times --backup-dir "${prefix}versions/replaced-by-$COURIER_FILE_ID" \
    -- "$COURIER_DESTINATION" "$prefix$directory/$COURIER_STATION/$COURIER_PATH"

# The base does not replace the file while its hook runs, so this cannot delete a newer version.
[ "$1" = copy ] || rm -f -- "$COURIER_DESTINATION"
