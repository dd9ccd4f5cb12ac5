#!/usr/bin/env bash
# Times acceptance, station to relay, and relay to base including delivery, one after another over
# loopback TCP with fsync enabled, and verifies the output. Each stage includes the start and the
# exit of its processes.
#
# Usage: run.sh mixed|small|large|tiny TOTAL_MB [courier|parity|rsync|nncp]...
#   parity is courier with a base that receives only parity pieces.
# Requires: apt-get install nncp rsync time iproute2 procps
# Environment:
#   COURIER    the binary (default: courier on PATH)
#   SEED       selects the input files (default 1)
#   PEER_PORT  TCP port on 127.0.0.1 (default 15400)
#   TMPDIR     needs five times TOTAL_MB, on a real disk
set -euo pipefail
unset NNCPNOSYNC NNCPCFG NNCPSPOOL NNCPLOG RSYNC_PROXY RSYNC_CONNECT_PROG
export LC_ALL=C PEER_PORT=${PEER_PORT:-15400} COURIER=${COURIER:-courier}
script_path=$(realpath "${BASH_SOURCE[0]}")
for stages in courier rsync nncp; do source "${script_path%/*}/$stages.sh"; done

is_port_listening() { [[ -n $(ss -Hltn "sport = :$PEER_PORT") ]]; }

wait_for_listener() {
    local attempt
    for ((attempt = 0; attempt < 1000; attempt++)); do
        is_port_listening && return
        sleep 0.005
    done
    echo "timeout waiting for a listener on 127.0.0.1:$PEER_PORT" >&2
    return 1
}

stop_background_jobs() {
    local process_id
    for process_id in $(jobs -p); do kill "$process_id" 2>/dev/null || true; done
    wait
}

# measure_stage FUNCTION [ARGUMENT...]
measure_stage() {
    /usr/bin/time -a -o "$work_directory/stages.txt" -f '%e %U %S %M %I' \
        bash -c 'source "$1"; trap stop_background_jobs EXIT; "${@:2}"' stage "$script_path" "$@" >&2
}

list_checksums() { (cd "$1" && find . -type f -print0 | sort -z | xargs -0 -r cksum); }

# run_pipeline DISTRIBUTION TOOL
run_pipeline() {
    local tool=$2 output_directory
    export work_directory=$temporary_directory/$tool
    output_directory=$work_directory/output
    mkdir -p "$output_directory"
    "configure_$tool"
    sync
    measure_stage "accept_$tool"
    measure_stage "transfer_$tool" station relay
    measure_stage "transfer_$tool" relay base
    if ! cmp -s <(list_checksums "$input_directory") <(list_checksums "$output_directory"); then
        echo "$tool: the files in $output_directory differ from the input" >&2
        return 1
    fi
    awk -v files="$1" -v tool="$tool" '
        {walls = walls "\t" $1; wall += $1; cpu += $2 + $3; if ($4 > rss) rss = $4; read_blocks[NR] = $5}
        END {printf "%s\t%s%s\t%.2f\t%.2f\t%d\t%d\n", files, tool, walls, wall, cpu, rss / 1024, read_blocks[2] * 512 / 1e6}
    ' "$work_directory/stages.txt"
    rm -rf "$work_directory"
}

main() {
    if [[ ! "$* " =~ ^(mixed|small|large|tiny)\ [0-9]+\ ((courier|parity|rsync|nncp)\ )*$ ]]; then
        echo "usage: $0 mixed|small|large|tiny TOTAL_MB [courier|parity|rsync|nncp]..." >&2
        exit 2
    fi
    if is_port_listening; then
        echo "PEER_PORT=$PEER_PORT is already in use" >&2
        exit 2
    fi
    local tool tools=${*:3}
    temporary_directory=$(mktemp -d)
    trap 'rm -rf "$temporary_directory"' EXIT
    export input_directory=$temporary_directory/input
    python3 "${script_path%/*}/make_files.py" "$1" "$2" "$input_directory" --seed "${SEED:-1}" >/dev/null
    printf 'files\ttool\taccept_s\thop1_s\thop2_s\ttotal_s\tcpu_s\tpeak_rss_mib\thop1_read_mb\n'
    for tool in ${tools:-courier parity rsync nncp}; do run_pipeline "$1" "$tool"; done
}

if [[ ${BASH_SOURCE[0]} == "$0" ]]; then main "$@"; fi
