#!/usr/bin/env bash
# Runs the concurrent packages under the race detector, which needs a C compiler. The arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

# These also apply to the nodes that tests build and start. A race ends a node, which fails its test.
export GOFLAGS="${GOFLAGS:-} -race" CGO_ENABLED=1 GORACE=halt_on_error=1

# Tests in virtual time run on one goroutine.
packages=$(go list -f '{{.ImportPath}} {{.Imports}} {{.TestImports}} {{.XTestImports}}' ./client/... ./internal/... |
  awk '/[[ ]sync|errgroup/ && !/testing\/virtual|^sunkv\/internal\/tools\/bench / { print $1 }')
go test "$@" $packages ./test/operations ./test/blackbox
# These packages send at a fixed rate, so each runs alone.
# TestOverload bounds the memory of a node, which the race detector multiplies.
go test -skip 'AtPeak|^TestOverload$' -timeout 30m "$@" ./test/faults
go test "$@" ./internal/tools/bench
