package diskspace

import "golang.org/x/sys/unix"

// findBlockBytes returns the unit of the block counts. Bsize is only the preferred size of a transfer.
func findBlockBytes(disk *unix.Statfs_t) uint64 { return uint64(disk.Frsize) }
