#!/bin/sh
# A delivery hook that uploads each delivered file with rclone 1.57 or later. docs/base.md shows its configuration.
#
# Usage: rclone-hook.sh copy|move REMOTE
#   The newest version of a file goes to REMOTE/files/STATION/PATH, and every other version to
#   REMOTE/versions/. "move" also deletes the base's copy after the upload.
#   With growing_upload_interval, REMOTE/growing/STATION/PATH has a file that is still being written.
#
# Outside growing/, the hook never overwrites or deletes a remote file, so it can be interrupted and repeated at any point.
# A repeat can leave one more copy in REMOTE/versions/.
set -eu
case "$#:${1-}" in
2:copy | 2:move) ;;
*) echo "usage: $0 copy|move REMOTE" >&2 && exit 2 ;;
esac
case $2 in
*: | */) prefix=$2 ;;
*) prefix=$2/ ;;
esac

if [ ! -f "$COURIER_DESTINATION" ]; then
    # After a crash the hook can run again for a file that it has already moved.
    [ "${COURIER_IS_MISSING-}" = false ] && [ "${COURIER_IS_GROWING-}" != true ] || exit 0
    # The base has just seen the file, and would take success for its upload.
    echo "$0: another program has taken $COURIER_DESTINATION" >&2
    exit 1
fi

growing_copy=${prefix}growing/$COURIER_STATION/${COURIER_SOURCE_PATH-}
if [ "${COURIER_IS_GROWING-}" = true ]; then
    # The base may append to the file during the upload, which then ends at the initial size.
    exec rclone copyto --ignore-times --local-no-check-updated -- "$COURIER_DESTINATION" "$growing_copy"
fi

root=${prefix}versions/late/$COURIER_STATION
[ "$COURIER_IS_CURRENT" = false ] || root=${prefix}files/$COURIER_STATION

# rclone replaces a file in the backup directory without a backup, so each run has its own directory.
run_id=$(od -An -N4 -tx4 /dev/urandom)
backup_directory=${prefix}versions/replaced-by-$COURIER_FILE_ID-$(printf %s "$run_id" | tr -d ' \n')

upload_file() {
    # --ignore-times uploads a new version that has the size and the modification time of the previous one.
    rclone copyto --ignore-times --backup-dir "$backup_directory" -- "$COURIER_DESTINATION" "$root/$COURIER_PATH"
}

# Moves a remote file at a parent of COURIER_PATH, or a remote directory at COURIER_PATH, to the backup directory.
# It fails if there is neither.
move_conflicting_entry() {
    entry=$root remaining_path=$COURIER_PATH/
    while [ -n "$remaining_path" ]; do
        name=${remaining_path%%/*}
        entry=$entry/$name remaining_path=${remaining_path#*/}
        description=$(rclone lsjson --stat -- "$entry") || return
        case $description in
        *'"IsDir": true'* | *'"IsDir":true'*) [ -z "$remaining_path" ] || continue ;;
        *) [ -n "$remaining_path" ] || break ;;
        esac
        rclone moveto -- "$entry" "$backup_directory/$name" || return
        # A remote that cannot rename a directory keeps it without its files.
        [ -n "$remaining_path" ] || rclone rmdirs --retries 1 -- "$entry" 2>/dev/null
        return 0
    done
    return 1
}

upload_file || { move_conflicting_entry && upload_file; } || exit

# The deletion is retried only after an outage. If the remote answers, the copy is absent or may not be deleted.
[ "${COURIER_REPLACES_GROWING-}" != true ] || rclone deletefile --retries 1 -- "$growing_copy" ||
    rclone lsjson --stat -- "$root/$COURIER_PATH" >/dev/null

# The base does not replace the file while its hook runs, so this cannot delete a newer version.
[ "$1" = copy ] || rm -f -- "$COURIER_DESTINATION"
