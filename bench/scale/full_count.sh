#!/usr/bin/env bash
# Emulates and simulates one scenario with the same arguments, for report.py to compare.
#
# Usage: full_count.sh COURIER PRESET|SCENARIO_DIRECTORY WORK_DIRECTORY RESULT_DIRECTORY [FLAG...]
# Example: full_count.sh ./courier govan /var/tmp/govan results/govan --offered-days 7 --scale 0.002
#
# WORK_DIRECTORY must not exist. It receives the node directories, and is removed if the run succeeds.
set -euo pipefail

courier=$1 source=$2 work_directory=$3 result_directory=$4
shift 4
mkdir "$work_directory"
mkdir -p "$result_directory"
scenario=$work_directory/scenario

if [[ -d $source ]]; then
    cp -r "$source" "$scenario"
else
    "$courier" scenario generate "$source" "$scenario" --seed "${SEED:-1}"
fi
"$courier" simulate "$scenario" --json "$@" >"$result_directory/simulated.json" &
simulator_id=$! exit_code=0
# The simulator has one thread, which hundreds of daemons would starve at equal priority.
nice "$courier" emulate "$scenario" --json "$@" --output-directory "$work_directory/run" >"$result_directory/emulated.json" ||
    exit_code=$?
wait "$simulator_id"
grep -E '"(contact|status)":' "$work_directory/run/history.jsonl" >"$result_directory/events.jsonl"
(cd "$work_directory/run/nodes" && grep 'contact ended' -- */courier.log) >"$result_directory/contacts.log"
cp "$scenario/nodes.csv" "$result_directory"
((exit_code == 0)) || exit "$exit_code"
rm -r "$work_directory"
