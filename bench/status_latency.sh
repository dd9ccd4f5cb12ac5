#!/bin/bash
# Times status, files and the status page at a station that has FILE_COUNT files queued.
# Usage: bench/status_latency.sh COURIER_BINARY [FILE_COUNT]
set -euo pipefail
courier=$(realpath "$1")
file_count=${2:-300000}
directory=$(mktemp -d)
trap 'kill "${station_pid:-}"; wait; rm -rf "$directory"' EXIT
cd "$directory"
export COURIER_NODE_DIRECTORY=station

time_command() { # LABEL REPEAT_COUNT COMMAND...
	local TIMEFORMAT="$1: %R s"
	for _ in $(seq "$2"); do time "${@:3}" >/dev/null 2>&1; done
}

mkdir files
head -c $((file_count * 100)) /dev/urandom | split -b 100 -d -a 7 - files/
{
	"$courier" init fleet fleet
	"$courier" init node base --fleet fleet --name base --role base
	"$courier" init node station --fleet fleet --name station --role station
} >/dev/null
"$courier" run --listen 127.0.0.1:0 --no-discovery 2>log &
station_pid=$!
"$courier" wait --until ready --timeout 60s
time_command "status, empty" 3 "$courier" status
time_command send 1 "$courier" send files
time_command "status, directly after send" 1 "$courier" status
sleep 12
time_command status 5 "$courier" status
time_command "files PATTERN" 3 "$courier" files '00012*'
url=$("$courier" status | sed -n 's/^Status page: *//p')
time_command metrics 3 curl -fs "${url}metrics"
time_command page 3 curl -fs "$url"
grep VmHWM "/proc/$station_pid/status"
