# The stages of NNCP, sourced by run.sh. The configuration has no multicast discovery.

# get_nncp_key NODE KEY_NAME
get_nncp_key() { awk -v key="$2:" '$1 == key {print $2; exit}' "$work_directory/$1/keys.hjson"; }

# print_nncp_keys NODE KEY_NAME...
print_nncp_keys() {
    local key_name
    for key_name in "${@:2}"; do echo "$key_name: $(get_nncp_key "$1" "$key_name")"; done
}

configure_nncp() {
    local node neighbor
    for node in station relay base; do
        mkdir -p "$work_directory/$node/spool"
        nncp-cfgnew -nocomments >"$work_directory/$node/keys.hjson"
    done
    for node in station relay base; do
        {
            printf '{\nspool: "%s/spool"\nlog: "%s/log"\nnoprogress: true\nself: {\n' \
                "$work_directory/$node" "$work_directory/$node"
            print_nncp_keys "$node" id exchpub exchprv signpub signprv noisepub noiseprv
            printf '}\nneigh: {\n'
            for neighbor in station relay base; do
                if [[ $neighbor == "$node" ]]; then echo 'self: {'; else echo "$neighbor: {"; fi
                print_nncp_keys "$neighbor" id exchpub signpub noisepub
                case $node:$neighbor in
                station:base) echo 'via: ["relay"]' ;;
                base:station) echo "incoming: \"$work_directory/output\"" ;;
                esac
                echo '}'
            done
            printf '}\n}\n'
        } >"$work_directory/$node/nncp.hjson"
    done
}

accept_nncp() {
    find "$input_directory" -type f -printf '%P\0' |
        xargs -0 -I{} nncp-file -cfg "$work_directory/station/nncp.hjson" -quiet "$input_directory/{}" 'base:{}'
}

# start_nncp_receiver NODE
start_nncp_receiver() {
    nncp-daemon -cfg "$work_directory/$1/nncp.hjson" -quiet -bind "127.0.0.1:$PEER_PORT" \
        >>"$work_directory/$1/daemon.log" 2>&1 &
    receiver_pid=$!
    wait_for_listener
}

# transfer_nncp SENDER RECEIVER
# Returns when the sender's tx spool is empty (every packet acknowledged), which excludes
# the idle timeout (onlinedeadline) of nncp-call from the measurement.
transfer_nncp() {
    local tx_directory sender_pid
    tx_directory=$work_directory/$1/spool/$(get_nncp_key "$2" id)/tx
    start_nncp_receiver "$2"
    nncp-call -cfg "$work_directory/$1/nncp.hjson" -quiet "$2" "127.0.0.1:$PEER_PORT" &
    sender_pid=$!
    while [[ -n $(find "$tx_directory" -maxdepth 1 -type f -print -quit) ]]; do
        if ! kill -0 "$sender_pid" 2>/dev/null; then
            echo "nncp-call exited with unacknowledged packets in $tx_directory" >&2
            return 1
        fi
        sleep 0.1
    done
    stop_background_jobs
    # The relay removes the outer encryption layer, and the base the inner one.
    nncp-toss -cfg "$work_directory/$2/nncp.hjson" -quiet
}
