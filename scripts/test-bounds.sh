#!/usr/bin/env bash
# Runs the fault and black-box tests that CI omits or shortens, with their bounds of time and memory.
# It needs an idle machine with 8 cores, and root for loop devices. A failure does not stop the later tests.
set -euo pipefail
extra_flags=("$@")
cd "$(dirname "$0")/.."

exit_status=0
run_tests() {
  local command=(go test "./test/$1" -count 1 -parallel 1 -timeout 1h -run "${@:2}" "${extra_flags[@]}")
  echo "${command[*]@Q}"
  "${command[@]}" || exit_status=1
}

run_tests faults 'RegionIsKilled' -bounds -duration 60s -shard-count 600 -request-rate 2000
run_tests faults 'Random' -bounds -duration 3m -shard-count 300 -request-rate 2000
run_tests faults 'Wave|InsideSteps' -bounds -shard-count 20000
run_tests faults 'TestAllNodes|TestAllLinks' -bounds -shard-count 10000 -link-mbit-s 9 -request-rate 6000
run_tests faults 'TestAllLinks' -bounds -shard-count 10000 -link-mbit-s 9 -request-rate 6000 -outage 15s
run_tests faults 'Corrupt|FailedWrite|Disk' -bounds -mount
run_tests faults 'Overload|WithinTheMemoryBound' -bounds -duration 12s
run_tests blackbox 'TestPromises' -strict-timing -faults all -duration 240s -shards 4 -nodes-per-region 2 -destroy-region
run_tests blackbox 'TestPromises' -strict-timing -faults rolling -duration 120s -nodes-per-region 2
run_tests blackbox 'TestRollingUpgrade' -strict-timing
# This also takes away quorums on purpose, so -strict-timing does not apply.
run_tests blackbox 'TestOperatorSchedules' -schedules all
# CI runs at most four of these clusters at once.
run_tests faults 'CorruptFile|FailedWrite|^TestOverload$|Random|RegionIsKilled' -parallel 32
CGO_ENABLED=1 run_tests virtualfaults 'AtPeak' -race
run_tests scale '^$' -bench ReadLatency/disk -benchtime 1x
exit "$exit_status"
