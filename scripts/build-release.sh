#!/usr/bin/env bash
# Usage: scripts/build-release.sh VERSION [OUTPUT_DIRECTORY]
# Builds static binaries for Linux and macOS, Debian packages and SHA256SUMS. The default output directory is dist.
set -euo pipefail
version=${1:-}
if [[ ! $version =~ ^[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "VERSION is '$version': expected one such as 1.2.0 or 1.2.0-rc.1" >&2
  exit 2
fi
mkdir -p "${2:-dist}"
output_directory=$(cd "${2:-dist}" && pwd)
cd "$(dirname "$0")/.."

for architecture in amd64 arm64; do
  for system in linux darwin; do
    CGO_ENABLED=0 GOOS=$system GOARCH=$architecture go build -trimpath -ldflags "-X $(go list -m)/internal/node.releaseVersion=$version" \
      -o "$output_directory/sunkv_${version}_${system}_$architecture" ./cmd/sunkv
  done
  VERSION=$version ARCHITECTURE=$architecture BINARY="$output_directory/sunkv_${version}_linux_$architecture" \
    go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2 package --config deploy/debian/nfpm.yaml --target "$output_directory/sunkv_${version}_$architecture.deb"
done
cd "$output_directory"
shasum -a 256 "sunkv_${version}_"* >SHA256SUMS
