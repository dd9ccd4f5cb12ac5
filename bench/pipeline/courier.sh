# The stages of courier, sourced by run.sh. Both policies send exactly k pieces on each hop.

# configure_courier [POLICY]
configure_courier() {
    local node
    "$COURIER" init fleet "$work_directory/fleet" >/dev/null
    for node in base station relay; do
        "$COURIER" init node "$work_directory/$node" --fleet "$work_directory/fleet" --name $node --role $node >/dev/null
        printf 'discovery = false\nlog_level = "warn"\npolicy = "%s"\n' "${1:-exact}" >"$work_directory/$node/courier.toml"
    done
    output_directory=$work_directory/base/delivered/station/input
}

# start_courier NODE PORT
start_courier() {
    "$COURIER" run -d "$work_directory/$1" --listen "127.0.0.1:$2" &
    "$COURIER" wait -d "$work_directory/$1" --until ready --timeout 1m
}

accept_courier() {
    start_courier station 0
    "$COURIER" send -d "$work_directory/station" --json "$input_directory" &>"$work_directory/send.log" ||
        { tail -n 5 "$work_directory/send.log"; return 1; }
}

# transfer_courier SENDER RECEIVER
transfer_courier() {
    start_courier "$1" 0
    start_courier "$2" "$PEER_PORT"
    "$COURIER" connect -d "$work_directory/$1" "127.0.0.1:$PEER_PORT" >/dev/null
    "$COURIER" wait -d "$work_directory/$2" --until contact-done --timeout 1h
}

configure_parity() { configure_courier exact-parity; }

accept_parity() { accept_courier; }

transfer_parity() { transfer_courier "$@"; }
