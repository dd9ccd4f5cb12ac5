# The stages of rsync, sourced by run.sh.

# The rsync daemon protocol is unencrypted, and this configuration has no authentication.
configure_rsync() {
    local node
    mkdir -p "$work_directory"/{station/spool,relay/spool,base}
    ln -s ../output "$work_directory/base/spool"
    for node in relay base; do
        {
            printf 'use chroot = no\nreverse lookup = no\nlog file = %s\n' "$work_directory/$node/log"
            if ((EUID == 0)); then printf 'uid = 0\ngid = 0\n'; fi
            printf '[spool]\npath = %s\nread only = no\n' "$work_directory/$node/spool"
        } >"$work_directory/$node/rsyncd.conf"
    done
}

accept_rsync() { rsync -rt --fsync "$input_directory/" "$work_directory/station/spool/"; }

# start_rsync_receiver NODE
start_rsync_receiver() {
    rsync --daemon --no-detach --address=127.0.0.1 --port="$PEER_PORT" \
        --config="$work_directory/$1/rsyncd.conf" </dev/null &
    receiver_pid=$!
    wait_for_listener
}

# transfer_rsync SENDER RECEIVER
transfer_rsync() {
    start_rsync_receiver "$2"
    rsync -rt --fsync --partial-dir=.partial --remove-source-files \
        "$work_directory/$1/spool/" "rsync://127.0.0.1:$PEER_PORT/spool/"
    # The daemon must reap its child processes for their CPU time to be counted.
    while pgrep -P "$receiver_pid" >/dev/null; do sleep 0.01; done
    stop_background_jobs
}
