#!/usr/bin/env bash
# Builds stopped nodes with large stores in DIRECTORY, for time_interfaces.py. It needs about 18 GB of disk and ten minutes.
#   desk/base     generated gossip of 500 stations and 2,000 relays with 30 million pending files, and a history of 10 million
#   real/station  10 million pending files of 128 bytes, after a million that were delivered
#   real/relay    those pending files
#   real/base     the delivered million, with their events
#
# Usage: make_large_nodes.sh COURIER DIRECTORY [DIVISOR]    DIVISOR, at most 100, divides the numbers of files. TMPDIR holds the sources.
set -euo pipefail
courier=$(realpath "$1") directory=$(realpath -m "$2") divisor=${3:-1}
batch_file_count=$((100000 / divisor))
source_directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$source_directory"' EXIT

enroll_node() { "$courier" init node "$directory/$1/$2" --fleet "$directory/$1/fleet" --name "$2" --role "$3" >/dev/null; }

run_command() { "$courier" "${@:2}" -d "$directory/real/$1"; }

start_node() {
    "$courier" run -d "$directory/real/$1" --no-discovery --listen 127.0.0.1:0 --status-listen '' 2>>"$directory/real/$1.log" &
    run_command "$1" wait --until ready --timeout 10m
}

connect_station() { run_command station connect "$(run_command "$1" status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["listen_address"])')"; }

# send_batches FIRST LAST sends one directory of files for each index. Every name is unique.
send_batches() {
    local index
    for index in $(seq -w "$1" "$2"); do
        mkdir -p "$source_directory/day-$index"/camera-{0..9}
        seq 0 9 | xargs -P 3 -I @ sh -c "head -c $((batch_file_count / 10 * 128)) /dev/urandom |
            split -b 128 -d -a 5 --additional-suffix .bin - '$source_directory/day-$index/camera-@/frame-$index-@'"
        run_command station send "$source_directory/day-$index" >/dev/null 2>&1
        rm -r "$source_directory/day-$index"
    done
}

mkdir -p "$directory"/{desk,real}
for fleet in desk real; do
    "$courier" init fleet "$directory/$fleet/fleet" >/dev/null
    enroll_node "$fleet" base base
done
enroll_node desk live station
enroll_node real station station
enroll_node real relay relay
(cd "$(dirname "$0")" && exec go run ./deskload -directory "$directory/desk" -seed 11 -pending $((30000000 / divisor)) -delivered $((10000000 / divisor))) &
generator_pid=$!
start_node station
start_node base
base_pid=$!
connect_station base
send_batches 001 010
run_command station wait --until delivered --timeout 1h
kill "$base_pid"
send_batches 011 110
start_node relay
connect_station relay
run_command relay wait --until contact-done --timeout 1h
wait "$generator_pid"
