#!/usr/bin/env bash
# Runs the concurrent packages under the race detector, which needs a C compiler. The arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

# These also apply to the nodes that tests build and start. A race ends a node, which fails its test.
export GOFLAGS="${GOFLAGS:-} -race" CGO_ENABLED=1 GORACE=halt_on_error=1

# Tests in virtual time run on one goroutine.
packages=$(go list -f '{{.ImportPath}} {{.Imports}} {{.TestImports}} {{.XTestImports}}' ./client/... ./internal/... |
  awk '/[[ ]sync|errgroup/ && !/testing\/virtual|^sunkv\/internal\/tools\/bench / { print $1 }')
# The black-box suite needs few processors, and takes nearly as long as all other steps. The skipped tests compare two binaries, and have run without the detector.
go test -count=1 -skip 'FromPreviousRelease|UpgradeAfterCrash' -timeout 30m "$@" ./test/blackbox &
blackbox_pid=$!
trap wait EXIT
# The longest packages are named first, so that none starts last.
go test -count=1 -skip UpgradeOfAStopped "$@" ./internal/storage/pebblestore ./internal/redis/command ./test/operations $packages
# These packages send at a fixed rate, so they run one at a time.
go test -count=1 -skip '^TestOverload$' -timeout 30m "$@" ./test/faults
# The race detector's shadow memory is twice that of the program. The run without it asserts the real bound.
go test -count=1 -run '^TestOverload$' -timeout 30m "$@" ./test/faults -memory-factor 3
go test -count=1 "$@" ./internal/tools/bench
# The AtPeak tests take minutes under the race detector. test-bounds.sh runs them with it.
go test -count=1 -skip AtPeak -timeout 30m "$@" ./test/virtualfaults
wait "$blackbox_pid"
