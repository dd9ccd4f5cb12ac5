#!/bin/bash
# Prints a table of goodput, with one line per case and one result per seed.
# The cases of a seed run at the same time, so the host needs about 32 idle cores and, for
# 1000 Mbit/s, 70 GB in $TMPDIR.
#
# Usage: [SEEDS="1 2 3"] bench/goodput/table.sh transports|100|1000 [goodput flags]
set -euo pipefail

case "${1:-}" in
transports)
	cases=()
	for link in "-mbit 100" "-mbit 1000" "-mbit 100 -loss 1"; do
		for transport in "tcp" "tcp -congestion bbr" "tcp -connections 16"; do
			cases+=("$link -transport $transport")
		done
	done
	cases+=("-mbit 100 -loss 1 -transport tcp -connections "{4,32})
	;;
100)
	cases=("-transport tcp" "-loss "{0,1,5} "-kill"{""," -min-file-bytes 4e9 -max-file-bytes 4e9"})
	;;
1000)
	cases=("-mbit 1000"{" -transport tcp"," -transport tcp -connections 16",""," -kill"})
	;;
*)
	echo "usage: $0 transports|100|1000 [goodput flags]" >&2
	exit 2
	;;
esac
shift

work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cd "$(dirname "$0")/../.."
go build -o "$work_directory" ./cmd/courier ./bench/goodput

for seed in ${SEEDS:-1 2 3}; do
	for index in "${!cases[@]}"; do
		read -ra flags <<<"${cases[index]}"
		"$work_directory/goodput" -executable "$work_directory/courier" -seed "$seed" "${flags[@]}" "$@" >>"$work_directory/$index" 2>&1 &
	done
	wait
done
for index in "${!cases[@]}"; do
	echo "${cases[index]}: $(paste -sd ';' "$work_directory/$index")"
done
