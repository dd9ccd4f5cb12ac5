#!/bin/sh
# A delivery hook that uploads each delivered file with rclone 1.57 or later. docs/hook.md shows its configuration.
#
# Usage: rclone-hook.sh copy|move REMOTE
#   The newest version of a file goes to REMOTE/files/STATION/PATH, and every other version to
#   REMOTE/versions/. "move" also deletes the base's copy after the upload.
#   With growing_upload_interval, REMOTE/growing/STATION/PATH has a file that is still being written.
#   An upload stays in REMOTE/partial/ until it is complete, unless the remote forbids renames or deletions.
#   The hook keeps what it has learned about the remote in the file rclone-hook.CHECKSUM.cache of the working directory.
#
# Outside growing/ and partial/, the hook never overwrites or deletes a remote file, so it can be interrupted and repeated at any point.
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

# Sets escaped_path to $1 in rclone's standard encoding, in which U+201B quotes itself, the control pictures
# U+2400 to U+241F and U+2421, the fullwidth slash, and a name of one or two fullwidth dots.
escape_path() {
    quote=$(printf '\342\200\233') dot=$(printf '\357\274\216') symbols=$(printf '\342\220[\200-\237\241]|\357\274\217')
    escaped_path=$(printf '/%s/\n' "$1" | LC_ALL=C sed -E -e "s#$quote|$symbols#$quote&#g" \
        -e :repeat -e "s#/$dot/#/$quote$dot/#" -e "s#/$dot$dot/#/$quote$dot$quote$dot/#" -e 't repeat')
    escaped_path=${escaped_path#/} && escaped_path=${escaped_path%/}
}

# rclone decodes some characters of a local path, so it reads the file through a link with a plain name.
link_directory=$(mktemp -d)
trap 'rm -rf -- "$link_directory"' EXIT
case $COURIER_DESTINATION in
/*) ln -s -- "$COURIER_DESTINATION" "$link_directory/file" ;;
*) ln -s -- "$PWD/$COURIER_DESTINATION" "$link_directory/file" ;;
esac

escape_path "$COURIER_PATH"
remote_path=$escaped_path
escape_path "${COURIER_SOURCE_PATH-}"
growing_copy=${prefix}growing/$COURIER_STATION/$escaped_path
partial_copy=${prefix}partial/$COURIER_FILE_ID
if [ "${COURIER_IS_GROWING-}" = true ]; then
    # The base may append to the file during the upload, which then ends at the initial size.
    # As a flag, no_check_updated would also apply to a local remote, whose earlier copy then fails the size check.
    rclone copyto --copy-links --ignore-times -- ":local,no_check_updated:$link_directory/file" "$growing_copy"
    exit
fi

root=${prefix}versions/late/$COURIER_STATION
[ "$COURIER_IS_CURRENT" = false ] || root=${prefix}files/$COURIER_STATION

# rclone replaces a file in the backup directory without a backup, so each attempt has its own directory.
backup_names=
choose_backup_directory() {
    backup_name=replaced-by-$COURIER_FILE_ID-$(od -An -N4 -tx4 /dev/urandom | tr -d ' \n')
    backup_directory=${prefix}versions/$backup_name backup_names="$backup_names $backup_name"
}

# Tries what publish_upload does on an empty file. A remote that forbids it keeps one such file for each slot.
# It fails only after 3 refusals, each between two commands that have succeeded. Any other failure ends the hook.
probe_remote() {
    : >"$link_directory/probe"
    set -- --retries 1 --low-level-retries 3
    refusal_count=0
    probe=${prefix}partial/probe
    [ "${COURIER_SLOT:-0}" = 0 ] || probe=$probe-$COURIER_SLOT
    while rclone copyto "$@" --ignore-existing -- "$link_directory/probe" "$probe" || exit; do
        [ "$refusal_count" -lt 3 ] || return 1
        rclone moveto "$@" --ignore-times -- "$probe" "$probe-moved" 2>/dev/null &&
            rclone deletefile "$@" -- "$probe-moved" 2>/dev/null && return
        refusal_count=$((refusal_count + 1))
    done
}

# Prints the local directories behind a remote such as union, combine or crypt. Only rclone's log names them.
list_local_upstreams() {
    log=$(env -u RCLONE_LOG_FILE -u RCLONE_LOG_LEVEL -u RCLONE_VERBOSE -u RCLONE_QUIET -u RCLONE_USE_JSON_LOG -u RCLONE_SYSLOG \
        rclone backend features -vv -- "$prefix" 2>&1 >/dev/null) || return
    printf '%s\n' "$log" | sed -n 's/^.*Creating backend with remote "\(.*\)"$/\1/p' | sed 's/\\\(["\\]\)/\1/g' | while IFS= read -r upstream; do
        upstream_features=$(rclone backend features -- "$upstream") || exit
        print_local_root "$upstream_features"
    done
}

# Prints the directory of the remote that has the features $1, if that is a mounted file system.
print_local_root() {
    case $1 in *'"IsLocal": true'*) ;; *) return 0 ;; esac
    printf '%s\n' "$1" | sed -n 's/^[[:space:]]*"Root": "\(.*\)",$/\1/p' |
        sed -e 's/\\u0026/\&/g' -e 's/\\u003c/</g' -e 's/\\u003e/>/g' -e 's/\\\(["\\]\)/\1/g'
}

# Syncs each file system behind the remote, because the remote chooses the disk and the name of an upload.
sync_local_upstreams() {
    directories=$(list_local_upstreams)
    printf '%s\n' "$directories" | while IFS= read -r directory; do
        [ -n "$directory" ] || continue
        until [ -d "$directory/" ]; do directory=${directory%/*}; done # A union creates it only on the disk that it chooses.
        sync -f "$directory/"
    done
}

# Sets remote_type to "tree", to "local" for a mounted disk, to "bucket" if a file and a directory can have one name, or to "append-only".
# "overlay" is a tree with local disks behind it. "append-only" is not cached, because the remote's permissions may change.
identify_remote() {
    remote_type=$(cat -- "$cache_path" 2>/dev/null) || true
    case $remote_type in tree | local | overlay | bucket) return ;; esac
    remote_type=append-only
    probe_remote || return 0
    features=$(rclone backend features -- "$prefix")
    case $features in
    *'"BucketBased": true'*) remote_type=bucket ;;
    *'"IsLocal": true'*) remote_type=local ;;
    *) remote_type=tree && directories=$(list_local_upstreams) && [ -z "$directories" ] || remote_type=overlay ;;
    esac
    { echo "$remote_type" >"$cache_path"; } 2>/dev/null || true
}

compute_digest() {
    if command -v sha256sum >/dev/null; then sha256sum; else shasum -a 256; fi
}

# Fails unless the base's copy has the delivered content. The base cannot verify a file that the hook has deleted.
verify_source() {
    [ -n "${COURIER_SHA256-}" ] || return 0
    digest=$(compute_digest <"$link_directory/file") && [ "${digest%% *}" = "$COURIER_SHA256" ] && return
    echo "$0: another program has changed $COURIER_DESTINATION" >&2
    return 1
}

# Succeeds if the remote file has the delivered content, as after a run that was interrupted at its end.
verify_remote_file() {
    case $(rclone lsjson --stat --retries 1 -- "$root/$remote_path") in
    *'"IsDir": false'* | *'"IsDir":false'*) ;;
    *) return 1 ;;
    esac
    digest=$({ rclone cat --retries 1 -- "$root/$remote_path" || echo "download failed"; } | compute_digest)
    [ "${digest%% *}" = "${COURIER_SHA256:-unknown}" ]
}

# --ignore-times transfers a new version that has the size and the modification time of the previous one.
publish_upload() {
    choose_backup_directory
    set -- --ignore-times --retries 1 --backup-dir "$backup_directory" --
    if [ "$remote_type" = append-only ]; then
        rclone copyto --copy-links "$@" "$link_directory/file" "$root/$remote_path" || verify_remote_file
    else
        rclone moveto "$@" "$partial_copy" "$root/$remote_path"
    fi
}

# Moves a remote file at a parent of COURIER_PATH, or a remote directory at COURIER_PATH, to the backup directory.
# It fails with no_conflict_code if there is neither.
no_conflict_code=100
move_conflicting_entry() {
    entry=$root remaining_path=$remote_path/
    while [ -n "$remaining_path" ]; do
        name=${remaining_path%%/*}
        entry=$entry/$name remaining_path=${remaining_path#*/}
        description=$(rclone lsjson --stat -- "$entry") || return
        case $description in
        *'"IsDir": true'* | *'"IsDir":true'*) [ -z "$remaining_path" ] || continue ;;
        *) [ -n "$remaining_path" ] || break ;;
        esac
        choose_backup_directory
        rclone moveto -- "$entry" "$backup_directory/$name" || return
        # A remote that cannot rename a directory keeps it without its files.
        [ -n "$remaining_path" ] || rclone rmdirs --retries 1 -- "$entry" 2>/dev/null
        return 0
    done
    return "$no_conflict_code"
}

# A bucket accepts an upload despite a conflict. Two listings find one at any depth.
move_conflicting_keys() {
    ancestor=$COURIER_PATH
    while [ "$ancestor" != "${ancestor%/*}" ]; do
        ancestor=${ancestor%/*}
        escape_path "$ancestor" && printf '%s\n' "$escaped_path"
    done >"$link_directory/ancestors"
    conflicts=
    [ ! -s "$link_directory/ancestors" ] ||
        conflicts=$(rclone lsf --recursive --files-only --no-traverse --files-from-raw "$link_directory/ancestors" -- "$root") || [ $? = 3 ] || conflicts=unknown
    # This also lists a previous version. rclone exits with 3 if a directory does not exist.
    [ -n "$conflicts" ] || conflicts=$(rclone lsf -- "$root/$remote_path") || [ $? = 3 ] || conflicts=unknown
    [ -z "$conflicts" ] || move_conflicting_entry || [ $? = "$no_conflict_code" ]
}

# Fsyncs the absolute path $1, everything below it, and its parents. A parent of local_root may be unreadable or lack fsync.
sync_entry() {
    find "$1" \( -type f -o -type d \) -exec sync -- {} +
    parent=$1
    while parent=${parent%/*} && [ -n "$parent" ]; do
        case $parent/ in
        "$local_root"/*) sync -- "$parent" ;;
        *) sync -- "$parent" 2>/dev/null || true ;;
        esac
    done
}

# Makes the upload and the entries that it has replaced durable, if the remote is a mounted file system.
# rclone's local backend calls no fsync, and syncfs does not reach the server of a FUSE mount.
sync_local_remote() {
    features=$(rclone backend features -- "$prefix")
    local_root=$(print_local_root "$features")
    if [ -z "$local_root" ]; then
        sync_local_upstreams
        return
    fi
    if [ ! -d "$local_root" ]; then
        echo "$0: cannot sync $prefix, because rclone encodes a character of its directory $local_root" >&2
        return 1
    fi
    local_root=${local_root%/}
    sync -f "$local_root/" # for the renames of an interrupted run
    for name in $backup_names; do
        [ ! -d "$local_root/versions/$name" ] || sync_entry "$local_root/versions/$name"
    done
    # rclone may encode a name on the disk. The nearest directory above that name then stands for the upload.
    upload_path=${root#"$prefix"}/$COURIER_PATH
    while escape_path "$upload_path" && { [ "$escaped_path" != "$upload_path" ] || [ ! -e "$local_root/$upload_path" ]; }; do
        [ "$upload_path" != "${upload_path%/*}" ] || return 1
        upload_path=${upload_path%/*}
    done
    sync_entry "$local_root/$upload_path"
}

# The 2 separates it from the cache of release 0.4.0, which takes an overlay for a tree.
cache_path=rclone-hook.$(printf 2%s "$prefix" | cksum | cut -d ' ' -f 1).cache
identify_remote
if [ "$remote_type" != append-only ]; then
    rclone copyto --copy-links --ignore-times -- "$link_directory/file" "$partial_copy"
    verify_source
fi
[ "$remote_type" != bucket ] || [ "$COURIER_IS_CURRENT" = false ] || move_conflicting_keys
if ! publish_upload && ! { move_conflicting_entry && publish_upload; }; then
    # If the remote answers, its permissions may have changed.
    [ "$remote_type" = append-only ] || ! rclone lsjson --stat --retries 1 -- "$partial_copy" >/dev/null 2>&1 || rm -f -- "$cache_path"
    exit 1
fi
case $remote_type in local | overlay | append-only) sync_local_remote ;; esac

# The deletion is retried only after an outage. If the remote answers, the copy is absent or may not be deleted.
[ "${COURIER_REPLACES_GROWING-}" != true ] || rclone deletefile --retries 1 -- "$growing_copy" ||
    rclone lsjson --stat -- "$root/$remote_path" >/dev/null

[ "$1" = copy ] || [ ! -e "$COURIER_DESTINATION" ] || verify_source
# The base does not replace the file while its hook runs, so this cannot delete a newer version.
[ "$1" = copy ] || rm -f -- "$COURIER_DESTINATION"
