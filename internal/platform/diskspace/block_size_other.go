//go:build !linux

package diskspace

import "golang.org/x/sys/unix"

func findBlockBytes(disk *unix.Statfs_t) uint64 { return uint64(disk.Bsize) }
