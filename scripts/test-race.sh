#!/usr/bin/env bash
# Usage: scripts/test-race.sh [GROUP...]
# Runs the concurrent code under the race detector, which needs a C compiler. The default is all groups but `virtual`.
set -euo pipefail
cd "$(dirname "$0")/.."

# These also apply to the nodes that tests build and start. A race ends a node, which fails its test.
# Tests run thousands of admin commands, each of which would otherwise sleep for a second at its exit.
export GOFLAGS="${GOFLAGS:-} -race" CGO_ENABLED=1 GORACE="halt_on_error=1 atexit_sleep_ms=0"

run_tests() { go test -count=1 -timeout 80m "$@"; }

# list_concurrent_packages omits the packages that have a command of their own below.
list_concurrent_packages() {
  go list -f '{{.ImportPath}} {{.Imports}} {{.TestImports}} {{.XTestImports}}' ./benchmarks/... ./client/... ./cmd/... ./internal/... |
    awk '/[[ ]sync|errgroup/ && !/^sunkv\/internal\/(tools\/bench|testing\/simulator) / { print $1 }'
}

run_group() {
  case $1 in
  packages)
    # The longest packages are named first, so that none starts last. Tests of earlier releases run without the detector.
    SUNKV_SKIP_VIRTUAL_CLUSTERS=1 run_tests -p $(($(nproc) / 2 + 1)) -skip UpgradeOfAStopped \
      ./internal/storage/pebblestore ./internal/redis/command ./test/operations $(list_concurrent_packages)
    ;;
  simulations)
    # A tenth of the seeds use Pebble, which has goroutines. scripts/test-bounds.sh runs the AtPeak tests, which take minutes.
    run_tests ./internal/testing/simulator -run 'TestSeeds$' -seed-count 30
    run_tests ./test/virtualfaults -skip AtPeak
    ;;
  blackbox) run_tests ./test/blackbox -skip 'RollingUpgrade|UpgradeAfterCrash' ;;
  upgrade) run_tests ./test/blackbox -run '^TestRollingUpgrade$' ;;
  # These three send at a fixed rate, so each needs its own processors.
  faults) run_tests ./test/faults -skip '^TestOverload$' ;;
  # The detector's shadow memory is twice that of the program. The run without it asserts the real bound.
  overload) run_tests ./test/faults -run '^TestOverload$' -memory-factor 3 ;;
  bench) run_tests ./internal/tools/bench ;;
  # This repeats the group `packages` with the tests that simulate whole nodes on one goroutine.
  virtual) run_tests -skip UpgradeOfAStopped ./internal/testing/simulator $(list_concurrent_packages) ;;
  *) echo "unknown group '$1': expected packages, simulations, blackbox, upgrade, faults, overload, bench or virtual" >&2 && exit 2 ;;
  esac
}

(($# > 0)) || set -- packages simulations blackbox upgrade faults overload bench
for group; do run_group "$group"; done
