package processcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// EvictFiles removes the files that match pattern from the page cache.
func EvictFiles(pattern string) error {
	paths, err := filepath.Glob(pattern)
	for _, path := range paths {
		if file, openErr := os.Open(path); openErr == nil { // A compaction may have deleted it.
			err = errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
	}
	return err
}

// EvictFilesRepeatedly calls EvictFiles every interval until ctx ends, as on a node with far more data than memory.
func EvictFilesRepeatedly(ctx context.Context, pattern string, interval time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(interval) {
		_ = EvictFiles(pattern) // The next round repeats it.
	}
}
