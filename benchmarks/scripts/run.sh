#!/usr/bin/env bash
# Usage: run.sh PORT...
# Times five scripts on each server on loopback, alternately, three times. Prints: script, port, requests a second.
set -euo pipefail

names=(get counter limiter json loop)
counts=(60000 30000 30000 6000 3000)
sources=(
  "return redis.call('get', KEYS[1])"
  "local n = tonumber(redis.call('get', KEYS[1]) or 0) + 1 redis.call('set', KEYS[1], n) return n"
  "redis.call('set', KEYS[1], 0, 'ex', 600, 'nx') local n = redis.call('incrby', KEYS[1], 1) return {n, redis.call('pttl', KEYS[1])}"
  "local t = {} for i = 1, 20 do t[i] = {id = i, name = 'user' .. i} end return #cjson.decode(cjson.encode(t))"
  "local t, s = {}, 0 for i = 1, 1000 do t[#t+1] = i % 7 end for _, v in ipairs(t) do s = s + v end return s"
)
for _ in 1 2 3; do
  for index in "${!names[@]}"; do
    for port in "$@"; do
      key="{scripts}${names[index]}"
      valkey-cli -p "$port" set "$key" 0 >/dev/null
      digest=$(valkey-cli -p "$port" script load "${sources[index]}")
      rate=$(valkey-benchmark -p "$port" -c 50 -P 4 -n "${counts[index]}" --csv evalsha "$digest" 1 "$key" 2>/dev/null | tail -1 | cut -d'"' -f4)
      echo "${names[index]} $port $rate"
    done
  done
done
