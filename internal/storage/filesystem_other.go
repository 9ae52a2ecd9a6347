//go:build !linux || race

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

func newDefaultFileSystem() vfs.FS { return vfs.Default }
