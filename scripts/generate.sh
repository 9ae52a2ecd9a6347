#!/usr/bin/env bash
# Regenerates the Go code of the .proto files. The arguments go to `buf generate`, e.g. --path internal/shard.
set -euo pipefail
cd "$(dirname "$0")/.."
export GOBIN="$PWD/bin"
export PATH="$PATH:$GOBIN"
command -v buf >/dev/null || go install github.com/bufbuild/buf/cmd/buf@v1.75.0
command -v protoc-gen-go >/dev/null || go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
command -v protoc-gen-go-vtproto >/dev/null || go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
buf generate "$@"
