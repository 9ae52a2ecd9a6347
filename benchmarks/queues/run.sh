#!/usr/bin/env bash
# Usage: run.sh PORT...
# Times queue commands on each server on loopback, alternately, three times. Prints: workload, port, requests a second.
set -euo pipefail

request_count=10000
exit_status=0

measure_rate() { valkey-benchmark -p "$port" -c 50 -n "$request_count" -r 2000000000 --csv "$@" 2>/dev/null | tail -1 | cut -d'"' -f4; }
run_command() { valkey-cli -p "$port" "$@"; }

expect_reply() {
  local actual
  actual=$(run_command "${@:2}" | sed -n 1p)
  [ "$actual" = "$1" ] || { echo "${*:2} returned $actual on port $port, expected $1" >&2 && exit_status=1; }
}

for _ in 1 2 3; do
  for port in "$@"; do
    run_command del '{q}list' '{q}running' '{q}sorted' '{q}stream' >/dev/null
    expect_reply OK xgroup create '{q}stream' workers 0 mkstream
    echo "lpush $port $(measure_rate lpush '{q}list' job)"
    echo "blmove $port $(measure_rate blmove '{q}list' '{q}running' right left 1)"
    echo "brpop $port $(measure_rate brpop '{q}running' 1)"
    measure_rate lpush '{q}list' job >/dev/null &
    echo "brpop_beside_lpush $port $(measure_rate brpop '{q}list' 5)"
    wait
    expect_reply 0 exists '{q}list' '{q}running'
    measure_rate -P 10 zadd '{q}sorted' __rand_int__ __rand_int__:__rand_int__ >/dev/null
    echo "bzpopmin $port $(measure_rate bzpopmin '{q}sorted' 1)"
    measure_rate -P 10 xadd '{q}stream' '*' field value >/dev/null
    echo "xreadgroup $port $(measure_rate xreadgroup group workers first count 1 block 1000 streams '{q}stream' '>')"
    expect_reply "$request_count" xpending '{q}stream' workers
    echo "xpending $port $(measure_rate xpending '{q}stream' workers - + 10)"
    echo "xautoclaim $port $(measure_rate xautoclaim '{q}stream' workers second 0 0 count 1)"
  done
done
exit "$exit_status"
