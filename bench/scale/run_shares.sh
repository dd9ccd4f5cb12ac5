#!/usr/bin/env bash
# Plays a scenario as several shares on this machine, each on its own cores, and prints the merged table.
#
# Usage: run_shares.sh COURIER SCENARIO WORK_DIRECTORY CORES,... SPEED [FLAG...]
# Example: run_shares.sh ./courier govan /var/tmp/run 4,4,2,2 500 --days 2 --scale 0.002 --executable ./courier-0.4.0
#
# WORK_DIRECTORY must not exist, and keeps only the parts and the logs. The shares use the cores from FIRST_CORE (0)
# on, and start after SETUP_SECONDS (10). MERGE_FLAGS are passed to merge-parts. The first BASE_COUNT (1) shares run below
# BASE_DIRECTORY if that is set, so that a base does not sync the disk of the other nodes.
set -euo pipefail

courier=$1 scenario=$2 work_directory=$3 speed=$5
IFS=, read -ra core_counts <<<"$4"
shift 5
mkdir "$work_directory"
"$courier" init fleet "$work_directory/fleet" >/dev/null
machines=() process_ids=() first_core=${FIRST_CORE:-0} start=$(($(date +%s) + ${SETUP_SECONDS:-10}))
for index in "${!core_counts[@]}"; do
    machines+=("127.0.0.1:$((10000 + 1000 * index))/${core_counts[index]}")
done
if ((${BASE_COUNT:-1} > 1)); then
    "$courier" emulate "$scenario" --machines "$(IFS=,; echo "${machines[*]}")" --fleet "$work_directory/fleet" --enroll-group --output-directory "$work_directory/shares"
fi
trap 'kill "${process_ids[@]}"' INT TERM
for index in "${!core_counts[@]}"; do
    parent_directory=$work_directory
    ((index >= ${BASE_COUNT:-1})) || parent_directory=${BASE_DIRECTORY:-$work_directory}
    taskset -c "$first_core-$((first_core + core_counts[index] - 1))" "$courier" emulate "$scenario" "$@" \
        --machines "$(IFS=,; echo "${machines[*]}")" --index "$index" --start "$start" --speed "$speed" --fleet "$work_directory/fleet" \
        --output-directory "$parent_directory/shares/$index" --part "$work_directory/$index.part" 2>"$work_directory/$index.log" &
    process_ids+=($!)
    first_core=$((first_core + core_counts[index]))
done
for index in "${!process_ids[@]}"; do
    wait "${process_ids[index]}" || tail -n 5 "$work_directory/$index.log" >&2
done
rm -rf "$work_directory/shares" "${BASE_DIRECTORY:-$work_directory}/shares"
# shellcheck disable=SC2086 # MERGE_FLAGS is a list of words.
"$courier" merge-parts "$scenario" "$work_directory"/*.part ${MERGE_FLAGS:-}
