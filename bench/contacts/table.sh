#!/bin/bash
# Runs rows of the tables "Contacts" and "Convoys" of docs/measurements.md, and prints one figure for each. Groups of rows that
# need neither the same cores nor the real disk run side by side. It needs root and 32 cores.
#
# usage: table.sh BINARY DATA_DIRECTORY SEED LOG_DIRECTORY [ROW_PATTERN]
set -u
binary=$1 data_directory=$2 seed=$3 log_directory=$4 row_pattern=${5:-.}
mkdir -p "$log_directory"

# run_row NAME STORAGE CORES BENCHMARK [ARGUMENT...]
run_row() {
  [[ $1 =~ $row_pattern ]] || return 0
  TMPDIR=$2 timeout "${ROW_TIMEOUT_S:-400}" taskset -c "$3" "$(dirname "$0")/measure.py" "$4" "$binary" "$data_directory" --seed "$seed" "${@:5}" \
    >"$log_directory/$1.txt" 2>&1
  echo "$1 $(tail -n 1 "$log_directory/$1.txt" | cut -c 1-60)"
}

disk=${TMPDIR:-/var/tmp} memory=/dev/shm
run_row two-hops-400 $memory 0-3 peers --rate-mbit 400 --tools courier &
run_row disks $memory 4-7 disks &
run_row disks-parity $memory 8-11 disks --policy exact-parity --no-delivery &
(
  run_row disks-1.5mb $memory 12-15 disks --fixed-size-bytes 1500000 --total-mb 300
  run_row disks-four-relays $memory 12-15 disks --relay-count 4 --total-mb 350 --no-delivery
) &
run_row burst $memory 16-17 burst --cores 1 &
run_row windows $memory 18-23 windows &
(
  run_row two-hops "$disk" 24-27 peers --tools courier
  run_row fast-link-disk "$disk" 24-31 fast-link --cores 4
  run_row fast-link-memory $memory 24-31 fast-link --cores 4
) &
wait
run_row crowd $memory 0-31 crowd
run_row unloading $memory 0-31 unloading --cores 8
