//go:build !linux || !(amd64 || arm64) || race

package pebblestore

import "github.com/cockroachdb/pebble/v2/vfs"

func newDefaultFileSystem() vfs.FS { return vfs.Default }
