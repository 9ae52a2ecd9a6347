#!/usr/bin/env bash
# Builds sunkv and its peers, and compares their CPU time per operation. Needs Linux, 12 cores and micromamba.
# The arguments go to the comparison: see --help.
set -euo pipefail
cd "$(dirname "$0")"
bin="$(cd ../.. && pwd)/bin"
[ -x "$bin/conda/bin/kvrocks" ] || micromamba create --yes --quiet --prefix "$bin/conda" --channel conda-forge valkey-server kvrocks
CGO_ENABLED=0 go -C ../.. build -o "$bin/sunkv" ./cmd/sunkv
CGO_ENABLED=0 go build -o "$bin/" . ./etcd
PATH="$bin:$bin/conda/bin:$PATH" exec "$bin/peers" "$@"
