#!/bin/bash
# Usage: measure.sh CASE...  Runs peakload once per CASE on a machine with 32 cores. Build ./sunkv and ./peakload first.
# CASE is DESIGN/PARTITIONS/CORES/PEERS/RATES[/NAME=VALUE...]. DESIGN is a value of SUNKV_DESIGN, or base for the program $BASE.
# PEERS is 2 or 20, or x4 for four measured nodes with a quarter of the cores each. A rate with the suffix w has only writes.
cd "$(dirname "$0")/.." || exit
for case in "$@"; do (
	IFS=/ read -r design partition_count core_count peer_count rates variables <<<"$case"
	echo "# $case"
	export SUNKV=$PWD/sunkv PEAKLOAD=$PWD/peakload SUNKV_DESIGN=$design SUNKV_PARTITIONS=$partition_count SUNKV_OTHER_PARTITIONS=2
	export NODE_CORES=0-$((core_count - 1)) OTHER_CORES=16-24 LOAD_CORES=25-31
	[[ $design == base ]] && SUNKV=$BASE
	[[ $peer_count == 20 ]] && export SUNKV_REGION_SIZES=singapore=10,oregon=10 SUNKV_OTHER_PARTITIONS=0 OTHER_CORES=16-27
	[[ $peer_count == x4 ]] && export SUNKV_REGION_SIZES=tokyo=4 GOMAXPROCS=$((core_count / 4))
	for variable in ${variables//\// }; do export "${variable?}"; done
	flags=()
	[[ -n $BREAKDOWN_AT ]] && flags=(-at "$BREAKDOWN_AT:prototype/breakdown.py >/tmp/breakdown.\$PORT") && export SUNKV_CONTENTION=1
	timeout 120 bash prototype/peakload/run.sh "${flags[@]}" -settle 2s -step "${STEP:-3}" -shards "${SHARDS:-3000}" -connections "${CONNECTIONS:-512}" -rates "$rates" 2>&1 | grep -v '^k/s' | sed 's/UNAVAILABLE request was not applied://' | cut -c-100 | head -"${LINES_KEPT:-14}"
	[[ -n $BREAKDOWN_AT ]] && cat "/tmp/breakdown.${PORT:-7000}"
); done
true
