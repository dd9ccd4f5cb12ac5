#!/bin/bash
# Runs rows of the tables "Contacts" and "Convoys" of docs/measurements.md, and prints one figure for each. The rows that a link or
# an emulated disk limits run side by side. It needs root, rsync and 32 cores.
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
run_row disks-mix $memory 4-7 disks &
run_row disks-parity $memory 8-11 disks --policy exact-parity --no-delivery &
(
  run_row disks-1.5mb $memory 12-15 disks --fixed-size-bytes 1500000 --total-mb 300
  run_row disks-four-relays $memory 12-15 disks --relay-count 4 --total-mb 350 --no-delivery
) &
run_row burst $memory 16-17 burst --cores 1 --total-mb 1500 --large-file-mb 0 --contact-s 25 &
run_row windows $memory 18-23 windows &
(
  run_row rsync-z-400 $memory 24-27 peers --rate-mbit 400 --tools rsync-z
  run_row crowd $memory 24-31 crowd
) &
wait
run_row idle-two-hops "$disk" 0-3 peers --tools courier
run_row idle-rsync "$disk" 0-3 peers --tools rsync
run_row idle-fast-link-disk "$disk" 0-7 fast-link --cores 4
run_row idle-fast-link-memory $memory 0-7 fast-link --cores 4
run_row idle-unloading $memory 0-31 unloading --cores 8

jpeg_directory=$memory/courier-table-$$
trap 'rm -rf "$jpeg_directory"' EXIT
"$(dirname "$0")/measure.py" mix "$binary" "$data_directory" --seed "$seed" --input-directory "$jpeg_directory" --total-mb 750 --kinds jpeg >/dev/null
first_copy=(first-copy --input-directory "$jpeg_directory" --no-recoding --cores 4)
run_row jpeg $memory 0-9 phases --input-directory "$jpeg_directory" --cores 8 --base-rate-mbit 0 &
run_row convoy-4-mesh $memory 10-15 "${first_copy[@]}" --relay-count 4 --mesh &
run_row convoy-60 $memory 16-31 "${first_copy[@]}" --relay-count 60 &
wait
run_row convoy-60-mesh $memory 0-31 "${first_copy[@]}" --relay-count 60 --mesh
run_row convoy-unloading-1000 $memory 0-31 unloading --cores 8 --rate-mbit 1000
