#!/usr/bin/env bash
# Usage: scripts/compare-fingerprints.sh BASE_COMMIT [SEED_COUNT]
# Fails unless the working tree and BASE_COMMIT send the same messages at the same virtual times in SEED_COUNT simulator runs,
# and in a tenth as many runs of TestRandomOperations. Equal fingerprints show that a refactoring has changed no protocol behavior.
set -euo pipefail
cd "$(dirname "$0")/.."
base_commit=${1:?missing BASE_COMMIT} seed_count=${2:-1000}
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
git archive --prefix=base/ "$base_commit" | tar -x -C "$temporary_directory"

# A failed seed has a fingerprint too, so only an output without any fingerprint is an error.
filter_fingerprints() {
  grep -o 'fingerprint of .*' <(GOGC=400 go test -count=1 -timeout 0 -v "$@") | sort
}

list_fingerprints() (
  cd "$1"
  filter_fingerprints ./internal/testing/simulator -run TestSeeds -fingerprints -seed-count "$seed_count" -max-failures "$seed_count"
  filter_fingerprints "./$(dirname "$(grep -rl 'func TestRandomOperations' internal test)")" -run TestRandomOperations -seed-count $((seed_count / 10 + 1))
)

list_fingerprints "$temporary_directory/base" >"$temporary_directory/expected"
list_fingerprints . >"$temporary_directory/actual"
diff "$temporary_directory/expected" "$temporary_directory/actual"
echo "All $(wc -l <"$temporary_directory/actual") fingerprints are equal."
