#!/bin/bash
# Times sunkv import for several data sets. It fills an empty Valkey, flushes it after each, and leaves new shards in the cluster.
# Usage: run.sh SUNKV_BINARY ADMIN_ADDRESS HOME_REGION VALKEY_PORT [DATA_SET...]
set -euo pipefail
binary=$1 admin=$2 home=$3 port=$4
shift 4
run_valkey() { valkey-cli -e -h 127.0.0.1 -p "$port" "$@"; }
[ "$(run_valkey dbsize)" = 0 ] || { echo "the Valkey on port $port has keys, expected none" >&2; exit 1; }

# Each data set is a Lua loop. tag(n) is a hash tag, and text(n) has n random bytes.
describe_data_set() {
  case $1 in
    tiny) echo "for i = 1, 10 do call('set', tag(0) .. i, text(100)) end" ;;
    workspaces) echo "for s = 1, 200 do for i = 1, 100 do call('hset', tag(s) .. i, 'body', text(500), 'version', i)
      call('xadd', tag(s) .. 'log', '*', 'text', text(100)) call('rpush', tag(s) .. 'list', i) end end" ;;
    shards) echo "for s = 1, 3000 do for i = 1, 5 do call('set', tag(s) .. i, text(100)) end end" ;;
    strings) echo "for i = 1, 1000000 do call('set', tag(i % 10) .. i, text(100)) end" ;;
    documents) echo "for i = 1, 2000 do call('set', tag(0) .. i, text(50000)) end" ;;
    hash) echo "for i = 1, 500000 do call('hset', tag(0), i, text(100)) end" ;;
    list) echo "for i = 1, 500000 do call('rpush', tag(0), text(100)) end" ;;
    stream) echo "for i = 1, 500000 do call('xadd', tag(0), '*', 'text', text(100)) end" ;;
    *) echo "unknown data set $1" >&2; return 1 ;;
  esac
}

[ $# -gt 0 ] || set -- tiny workspaces shards strings documents hash list stream
for name in "$@"; do
  loop=$(describe_data_set "$name")
  run_valkey eval "local call, bytes = redis.call, {} for i = 1, 4000000 do bytes[i] = string.char(math.random(0, 255)) end
    local random = table.concat(bytes)
    local function tag(n) return '{$name-$$-' .. n .. '}' end
    local function text(n) local start = math.random(#random - n) return random:sub(start, start + n - 1) end $loop return 0" 0 > /dev/null
  TIMEFORMAT="$name: %1R s, %1U s of user CPU"
  time "$binary" import "redis://127.0.0.1:$port" --admin "$admin" --home "$home" --checkpoint "$(mktemp -d)/checkpoint"
  run_valkey flushdb > /dev/null
done
