package diskspace

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestUsageCountsFragmentsAndInodes(t *testing.T) {
	for name, test := range map[string]struct {
		inodeCount, freeInodeCount uint64
		expectedBytes              int64
	}{
		"enough inodes": {1e6, 1e5, 2 << 30}, "one inode per 4 MiB": {1024, 512, 2 << 30}, "no free inode": {1e6, 0, 0}, "inodes on demand": {0, 0, 2 << 30},
	} {
		disk := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1 << 20, Bfree: 1 << 19, Bavail: 1 << 19, Files: test.inodeCount, Ffree: test.freeInodeCount}
		if actual, expected := convertStatistics(&disk), (Usage{AvailableBytes: test.expectedBytes, SizeBytes: 4 << 30}); actual != expected {
			t.Errorf("%s: the usage is %+v, expected %+v", name, actual, expected)
		}
	}
}
